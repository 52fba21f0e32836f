# The async scheduler on sixteen machines

## The question

One host of 32 cores sells [326,000 a second](141-both-schedulers-on-one-host.md) with 24 cores busy, and its messages take microseconds. So it cannot say whether more machines sell more,
nor what a sale waits for when each of its ten messages takes a millisecond. Under rounds, 16 machines sold no more than one host.

**With 16 workers of four cores, what is the peak, what is the p99 at 200,000 a second, and which thread or link sets each?** Sixteen is the size that the targets and the prototypes' figures name.

## The first answer

Three log nodes of four cores and a driver of eight stood beside them. All are virtual machines that lose 0 to 41% of their time to other tenants, with round trips of 2 ms or more through a tunnel that takes half a core.
This is one audited run at f3b39469, with `--scale 0.25 --seconds 15 --warmup 40 --in-flight 160000`.

| offered | sold a second | p50 | p99 | to run | to commit | µs a sale, without the log |
| --- | --- | --- | --- | --- | --- | --- |
| 213,000 | 207,245 | 112 ms | 381 ms | 49 ms | 40 ms | 73 |
| 400,000 | 375,591 | 144 ms | 261 ms | 57 ms | 49 ms | 50 |
| 700,000 | 303,008 | overloaded | | 67 ms | 304 ms | 54 |

At the peak the workers were half idle, and the commit was the limit. One host had pointed at the engine's thread. `onsale-long` answered 158,392 a second flat out, at a p99 of 3.1 s, with no check of its replies.

**The next question: which stage makes the median of 112 ms, and do pauses of the collector or the pacing of frames set the p99?** One host has neither the tunnel nor the stolen time.

## The second answer

Another set of machines, with older processors and up to 34% stolen, on a slightly later build. At 213,000 offered, the median was 198 ms and the p99 395. A request travelled for 38 ms, waited 20 for positions, ran in 8 and waited 36 for its manifest.
A post of 100 waits for its slowest, which took 193 ms. The collectors paused 30 times in ten seconds, for 419 ms in all, so they are not the cause. With `frameMicros=60` in place of 300 the tunnel took 85% of a core, and the p99 rose to 987 ms.
At 550,000 offered it sold 264,860, since admission allowed only 100 ms of running, and the network alone took 65.

**The next questions: what do the changes to the commit and to admission gain, does the kernel's congestion control slow the log, and how long does a real machine's loss stop sales?**

## The third answer

At 0b7263c1 a log node and two workers lost over half of their time to other tenants. At 213,000 offered, two runs sold 85,191 and 156,582 a second. An append took 80 to 110 ms, and a manifest 300 to 520.
That showed a fault in the new rule for full manifests, which changed its mind twice a second on a slow log. It also showed that one slow log node of three sets everybody's pace. We gave that set back, with the questions open.
From then on we measured stolen time first, and replaced each machine that lost over 15%.

## The fourth answer

That did not help, since stolen time comes and goes: a log node went from 5% to 54%. At 213,000 offered, two runs had medians of 3.8 and 1.8 s. We then ran three builds on that set, once each, at `--scale 0.02 --seconds 7`, with 450,000 offered.

| | sold a second | to run | to commit |
| --- | --- | --- | --- |
| 405ccb3f, with the async scheduler | 301,097 | 98 ms | 60 ms |
| each worker appends for itself once manifests fill; a slow worker was dismissed twice during this run | 163,976 | 156 ms | 204 ms |
| the same, without snapshots by load | 250,638 | 97 ms | 287 ms |

So our cure for full manifests was worse than none, and the simulator had not shown it. It is gone, and the leader now appends only what overflows. The question about congestion control is still open.

At 200,000 offered, killing the hot host stopped sales for 0.41 s, but the p99 stayed at 1.1 s. Half a minute later we killed the leader, and after another we froze a worker. **Each of those stopped all sales for about 10 s,**
since new standbys had not yet filled, so partitions lost their only copy. Every audit passed.

## The fifth answer

A quieter set, with the commit as it is now, at `--scale 0.05 --seconds 8`. The audit passed. One worker was dismissed as slow and one as silent, with no fault of ours.

| offered | sold a second | p50 | p99 | µs a sale, without the log |
| --- | --- | --- | --- | --- |
| 213,000, twice | 200,883 and 200,385 | 95 and 81 ms | 171 and 189 ms | 72 and 66 |
| 420,000 | 397,412 | 143 ms | 266 ms | 47 |
| 620,000 | 410,222 | overloaded | | 51 |

At the peak the hot event's thread was 73% busy, and requests waited 61 ms for it. [The next page](144-the-whole-job-on-sixteen-machines.md) goes on at full scale.
