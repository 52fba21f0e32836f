# Turns are paced by need

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --rate 213000,450000
```

## The problem

A [turn](194-frames-threads-and-manifests.md) took 250 µs for each peer message that it sent, so 2.5 ms among ten workers. That suits machines whose tunnel spends 140 µs on a message, and [shorter turns were slower there](256-where-a-sale-waits.md#our-wrong-guesses).
On one host a message costs about 16 µs, and a sale waited for about ten turns or parts of one.

## The options

| what tells the cost of a message | |
| --- | --- |
| A setting | No default suits both |
| The time that `send` takes | A tunnel does its work in another process, after `send` has returned. Not built |
| One unanswered bundle on each link, as in Nagle's rule | It needs acknowledgments, and two paced ends slow each other down. Not built |
| **The round trip of the pings that workers send anyway** | It includes the kernel, a tunnel and the receiver. It also includes mere distance, where turns then stay as long as before |

`PacketPrice` divides that cost by the square of the share of the last 20 ms in which the engine thread was idle. So a thread that is four fifths full is paced as before. `frameMicros` is now only the most that a message may be given.
A worker counts messages as dear until a ping has come back.

## What was measured

A scratch build changed the pace within one running cluster, and stamped one request in 8 to 32 at each stop. [Its patch and scripts](prototypes/wait-trace.patch) are kept. Each line is one stage of 6 or 7 s.

Three workers, the log and the driver on five cores, at 30,000 a second. These are a cold checkout's medians in ms:

| | µs for a message | travel | positions | run | packets in 100 requests | engine thread, µs a sale |
| --- | --- | --- | --- | --- | --- | --- |
| fixed | 250 | 6.4 | 3.3 | 2.0 | 15 | 28 |
| a quarter of the least of 16 pings | 102 | 2.7 | 1.1 | 1.0 | 24 | 31 |

The first ran earlier, with a busier JIT, so this overstates the gain.

Ten workers on 32 cores, at 213,000. The cores waited 223 s for their host, and the stages grew warmer in this order:

| | median, ms | packets in 100 requests | engine thread, µs a sale | all threads |
| --- | --- | --- | --- | --- |
| a quarter of the least of 16 pings | 139 | 16 | 31.4 | 94.0 |
| half of that | 97 | 31 | 34.0 | 94.6 |
| twice that | 120 | 9 | 26.8 | 83.8 |
| the peak, fixed | 271,000 sold | | | 79.1 |
| the peak, by need | 278,000 sold | | | 78.0 |

## Our wrong guess

**"A quarter of a ping is the cost of a message."** The first two rows put it at 17 µs, yet workers sent only half as many again as at the fixed pace, which was 11 in 100. A ping wakes three sleeping threads, and under load each waits for a processor. So the price stayed near its cap where it was meant to fall.
It is now an eighth of the quickest of the last 512 to 1,024 pings. A round trip of 2 ms still gives the cap.

On one host that is 10 to 12 µs. Divided by the idle share alone, it would give engines that are 80% full, as at the peak, five times the messages of the fixed pace. Hence the square. That is reasoning, and was not timed.

With the new cost and no square, three workers at 20,000 a second took these mean times, in three turns. The log took 9 to 17 ms there, so only the legs say much.

| | travel, ms | positions | packets in 100 requests | engine thread, µs a sale |
| --- | --- | --- | --- | --- |
| fixed | 4.2, 2.1, 2.1 | 2.3, 1.0, 1.0 | 21, 26, 26 | 41, 43, 39 |
| by need | 1.9, 1.8, 1.6 | 0.7, 0.6, 0.6 | 27, 28, 28 | 44, 41, 43 |

Ten workers on a quiet host, with commits at a majority, the new cost and no square. Each line is one stage of 6 s, in this order, in one cluster:

| at 213,000 | hot and cold medians, ms | cold p99 | packets in 100 requests | engine thread, µs a sale | all threads |
| --- | --- | --- | --- | --- | --- |
| by need | 29.1, 18.9 | 58 | 66 | 35.6 | 90.7 |
| fixed | 33.3, 30.7 | 61 | 17 | 20.7 | 68.4 |
| half the price | 26.6, 16.6 | 48 | 83 | 39.5 | 95.4 |
| no rest between turns | 23.9, 15.2 | 46 | 71 | 39.3 | 94.8 |
| a third of the gap between seals | 22.8, 16.9 | 61 | 70 | 35.1 | 88.5 |
| a quarter of the price, and both of those | 24.1, 15.8 | 45 | 93 | 41.2 | 97.7 |
| by need, again | 25.3, 17.5 | 44 | 66 | 34.1 | 86.1 |

The peak was 299,000 at the fixed pace, and 289,000 by need, at 68.6 and 70.4 µs. So the shorter wait costs about 20 µs a sale while there is time to spare, and without the square it cost 3% of the peak. The other changes gained less than the two like stages differ, and were left out.

## What stands in the way of a p99 of 30 ms

These are the first line's legs, in ms: the median, and the mean of the slowest 1%.

| | travel | seal | positions | queue | run | report | for a manifest | append | word |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold | 2.1, 3.5 | 0.3, 0.7 | 1.7, 2.3 | 0.2, 0.4 | 0.6, 1.1 | 0.6, 0.8 | 2.6, **32.3** | 4.3, **29.2** | 0.5, 0.9 |
| hot | 4.0, 9.9 | 0.7, 1.2 | 3.3, 4.0 | 1.2, 4.0 | 3.1, 8.8 | 0.7, 1.2 | 2.5, **25.8** | 4.3, **24.6** | 0.5, 0.8 |

- **The slowest 1% wait for slow appends,** their own and the one before it. We did not find what holds those up. The witness's note has the same tail (1.2 ms, 6.6 for 1%, and 30 at worst), so the host's one disk is a suspect, and so is the leader's collector.
- **A hot request takes 10 ms more than a cold one,** on every leg that passes its host's thread. That thread takes a job's envelopes only after the job before it has run.
