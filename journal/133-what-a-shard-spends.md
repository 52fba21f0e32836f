# What a shard spends on a request

**To repeat it:** `BATON_JAVA_OPTS="-Xms6g -Xmx6g" bin/baton actors --profile uniform --requests 150000`.

## The problem

The async scheduler is meant to take about 25 µs of CPU for a checkout, of which 2.5 are on the hot event's thread. Its simulator cannot say whether it does.
`baton actors` runs the same actors on real threads, with no network, HTTP or disk, and prints each thread's CPU.

All figures here are from four cores of a host whose other cores were busy, with two shards and one host at scale 0.01. At that scale every event is hot. They are good for comparing, and no more.
The first runs, before hosts read ahead, gave these µs for a request:

| profile | both shards | host | decoder and encoder | sold a second |
| --- | --- | --- | --- | --- |
| `checkout` | 34 | 54 to 62 | 5.3 to 5.6 | 14,000 to 16,000 |
| `uniform` | 34 | 10.4 | 3.9 | 42,000 |
| `transfers` | 4.5 | 0.9 | 0.6 | 255,000 |

On `checkout` the host struck each request 0.9 times for a missing object, and about four times as barred. That is for the host to cure. This page is about the shards.

A profile of `uniform` put 37% of their time in scouts' trials, two for each request. The rest was flat, and looked like cache misses: the table of homes had 12%, and the benchmark's own store 8%.

## What was tried

Three runs of each, in turn. Each figure is the mean of the last two of four bursts.

| | µs of both shards | trials for 100 requests | strikes for 100 |
| --- | --- | --- | --- |
| before | 27.2; 26.6; 30.3 | 199; 192; 196 | 15; 23; 18 |
| **skipping trials that find nothing** | 26.8; 24.6; 25.1 | 122; 118; 119 | 14; 22; 16 |
| that, and a table of homes that removes without reading keys | 28.1; 22.9; 24.2 | 123; 116; 117 | 23; 26; 28 |

A checkout's first trial has a stand-in for the wallet, and finds every key. The real wallet then arrived, and caused a second trial. `RetrialPolicy` skips that once 64 in a row have found nothing, and still samples one in 32.
It counts apart by workflow, by trial and by the number of keys so far. A stand-in that is an empty wallet leads the trial down the branch that declines, and those requests do need another.

We expected a fifth less, by the profile, and got 1% to 17%. The second trial ran on objects that were already in the cache, and without it someone else takes those misses; that is a guess.

The other table was a hash map from a stored hash to a list of homes. It won twice and lost once, which is within this host's noise, so it was not kept. It deserves another try on a quiet one.

## With the host's read-ahead too

One run of `checkout`, whose last two bursts are given, took 38 and 35 µs a request in all: 25 and 23 on the shards, and 6.8 and 5.9 on the host. On `all-hot` the host took 4.2 and 6.1.
So the host misses its aim of 2.5 about twofold, and the total misses 25 by about half, on these cores.

## Not measured

Other applications, in which later keys do depend on borrowed values. There the trials should keep finding keys, and so never be skipped.
