# What a sale still costs

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 25 --rate 213000,450000 --seconds 10
bin/baton actors --profile all-hot --shards 2 --hosts 1 --runs 10 --requests 200000 --scale 0.01 --window 4000 --seed 1
```

The aim was twice the peak, at 35 µs of CPU a sale, with under 4.5 µs on the hot event's thread. **It is missed.**
The [new digests](476-digests-from-the-undo-log.md) took a third off the hosts, and the peak did not follow, since every engine's thread is as full as the hot host's.

## Where it goes

These are µs a sale, from single runs of ten workers on a host of 32 cores. The builds differ in other changes too, and neither has the savings below.

| | sold a second | in all | engines | hosts | encoders | stores | HTTP |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the old digests | 200,000 | 95.6 | | 25.1 | 2.8 | | 7.0 |
| the new, at 53f78106 | 201,000 | 87.8 | 26.9 | 16.0 | 1.5 | 13.2 | 6.4 |
| the same, at its peak | 279,000 | 87.2 | 27.7 | 14.9 | 3.6 | 11.0 | 10.2 |

At that peak, an engine ran for 77 to 82% of the time, and waited for a core for 13%. The hot host ran for 75%, and waited for 15%. No method had more than 6% of an engine.
Four workers with the old digests spent only 60 µs on each of 201,000 sales a second, and 17 of them in engines. So much of the cost comes from spreading the work thinly.

## Savings that are kept

Each was found in a profile on five crowded cores, where two runs of one build differ by a fifth. None was timed by itself on a quiet host. So the figures are what a profile gave the code that was replaced, and no measured gain in sales.

| change | the cost that it aims at |
| --- | --- |
| The table of owners is packed into a few cache lines | 0.6 to 0.8 µs a request |
| A host guesses a request's next resident from the one that followed last time | a hashed lookup for each use of a resident |
| An exception with nothing to copy is passed on as it is | the host's thread in `signup`: 10.9 µs before, 9.7 after |
| A batch's input is compressed with one copy, into room that is kept | part of the hosts' 6.4 kB a request, which fell to 5.3 |
| No streams in each turn and each report | allocation on the engine's thread |
| From [page 282](282-small-savings-on-hosts-and-shards.md): slots that know their classes, luggage hashed late, prefetches of results, homes and strings, and the JVM's options | see there |

With the digests, the host's thread in `loops` fell from 437 to 284 µs a request, in one run each. `raffle-long` did not move.

## What gained too little

Zstandard at level -1 saved 0.1 to 0.3 µs a request in a small benchmark, and logged 20 to 43% more bytes.

## What stands in the way

In a profile of three workers at 40,000 a second, an engine spent 18.9 µs a request. About 4 were wake-ups, and about 9 the fixed work of turns and packets, with cold caches. Encoding and decoding messages took 1.4.
So cheaper codecs cannot halve a sale. That takes fewer turns and packets for each request, and longer turns [cost both latency and a fifth of the peak](282-small-savings-on-hosts-and-shards.md#what-gained-nothing).
A request still allocates about 19 kB there, in no large piece.

These were not tried: encoding a forwarded request without its message object, sharing the strings of keys between messages, and conditional card marks.

## The hot host, later on

With the rest of this version, the hot host's thread bounded the peak of ten workers, at about 10 µs a hot sale. In one process, where other threads always encode, it took 5.0, against 6.0 for 0.3.1.
Those were two runs at once of `actors --profile checkout --shards 10 --hosts 10`, on crowded cores. All actors together took 24 µs and 41.

So the difference may be the encoding, which a busy host does itself whenever less than 32 KiB has come for it. Shorter turns make that more common. [A patch](prototypes/relieve-busy-hosts.patch) always hands it over.
**It is not in the product, since it was never timed at that peak.** In one pair of runs of two workers, it took hosts from 8.9 to 8.0 µs, but encoders from 3.8 to 6.3, and its p99 was worse. Another run with it fell behind, as other load arrived on the machine.
