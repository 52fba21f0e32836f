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

Another set of machines, with older processors and up to 34% stolen, at a96b01a2. At 213,000 offered, the median was 198 ms and the p99 395. A request travelled for 38 ms, waited 20 for positions, ran in 8 and waited 36 for its manifest.
A post of 100 waits for its slowest, which took 193 ms. The collectors paused 30 times in ten seconds, for 419 ms in all, so they are not the cause. With `frameMicros=60` in place of 300 the tunnel took 85% of a core, and the p99 rose to 987 ms.
At 550,000 offered it sold 264,860, since admission allowed only 100 ms of running, and the network alone took 65.

**The next questions: what do the changes to the commit and to admission gain, does the kernel's congestion control slow the log, and how long does a real machine's loss stop sales?**

## The third answer

At 0b7263c1 a log node and two workers lost over half of their time to other tenants. At 213,000 offered, two runs sold 85,191 and 156,582 a second. An append took 80 to 110 ms, and a manifest 300 to 520.
That showed a fault in the new rule for full manifests, which changed its mind twice a second on a slow log. It also showed that one slow log node of three sets everybody's pace. We gave that set back, with the questions open.
From then on we measured stolen time first, and replaced each machine that lost over 15%.
