# A second thread, and a thread that stays awake

**Superseded.** This is about the first scheduler, which [deferral replaced](62-deferral.md). Its commands work at aed3503.

**To repeat it:** At aed3503, `benchmarks/breakdown.py` gives the end result. The code that timed [each step](results/one-host/second-thread.txt) was not kept.

## The problem

After [a cheaper batch](34-a-cheaper-batch.md), one host sold 171,000 a second within 250 ms and peaked at 199,000. A batch cost
4.7 µs for each request, and 200,000 sales at a p99 of 250 ms need about 4.05. The profile of the hot worker was flat, so we
looked for several gains of a few per cent.

Runs on this hardware differ by more than that: the same code took 4.17 and 4.77 µs in two runs. So the variants **took turns
within one run**, every 1.5 s on all workers at once ([output](results/one-host/second-thread.txt)).

## What we tried

| step | commit | what it changed | a batch, in µs for each request |
| --- | --- | --- | --- |
| A search loop's increment is copied | b117d9a | the seat search, 540 to 170 ns; plain Java takes 330 | not measured alone |
| The assistant decodes and encodes for a large huddle | e8c9ef5 | the huddle, 1.81 to 1.63 µs, and better in all five runs | 4.60 to 4.47 |
| It also encodes what a prefix will store | 6cf153c | the last two rounds, 0.95 to 0.89 µs | 4.67 to 4.53 |
| The engine polls for as long as it last worked | | | 4.53 to 4.37 |
| It polls for five times as long | 631d00c | every round is shorter, the first by most | 4.53 to 4.19 |

Each row is the mean of four or five runs, with 10 to 24 workers.

**The loop.** `Section.holdBest` looks at 250 seats on average, and was 7% of the hot worker's time. Its rare branch has a
barrier and a call, so the JIT reloaded every field in every turn. When the common branch has its own way back to the top, the JIT
makes an inner loop of it. `LoopTails` does that for any `if` at the end of a counting loop.

**The assistant** is a thread with a runner of its own that never runs a visit. Its work comes as errands, and whichever thread
reaches an errand first does it. So the engine never waits for the assistant to start, a worker on one core loses almost nothing, and
no result depends on timing. It is safe because no mutable object is reachable from two entities. The simulator runs errands at
once or at the last moment.

**The vigil.** The slowest worker of an even round took 1.4 to 1.8 times as long as the median, in CPU time as well, and it was
a different one each time. Polling narrows that. We take it that a thread which sleeps wakes on a worse core with cold caches,
but these machines have no counters to show it. It is a real trade-off:

| workers on 32 cores | sleeping | polling | |
| --- | --- | --- | --- |
| 10 | 4.61 | 3.97 | 81 µs of CPU a sale at the full rate |
| 12 | 4.42, 4.47, 4.37 | 3.84, 4.34, 3.94 | 100 µs |
| 14 | 4.67 | 4.50 | |
| 16 | 4.61, 4.14, 4.40 | 4.43, 3.93, 4.53 | the huddle gets slower |
| 24 | 4.78 | 5.41 | |

So `cluster up` turns it on for at most three workers to eight cores, and **ten workers now beat sixteen**. A worker that is
started by hand sleeps unless told otherwise. Only work of a millisecond or more earns a vigil, so a light load costs what it did.

## Where that leaves us

At 4a84ec7, three runs at scale 1 sold 201,042, 200,999 and 198,486 a second, at a p99 of 184, 244 and 1,270 ms
([output](results/one-host/final.txt)). In turn with e6c822b under overload, it sold 213 to 217 thousand against 184 to 205.
That is less than the rows above add up to. Meanwhile [the index left the heap](45-flat-memory.md), and job threads went from 13 to 18 µs a
sale to 18 to 26, on cores that the engines share.

## What we did not build

- **The next batch's first rounds during the huddle** would save up to a fifth, but only if the hot worker owned no other keys. It
  is the busiest in every round, so nothing is gained by what the others do early.
- **The assistant writes a huddle's outgoing messages** (12% of the huddle). Whether a frame travels depends on its encoded size, so
  the visit cannot end without it.
- **Giving back only the changed numbers** needs no thread, but helps only classes that change nothing else.

## Wrong guesses

1. *"Decoding and encoding are half of the huddle."* They were a quarter. The assistant saves a tenth, and we take the rest to be
   cache lines crossing between cores, and waking it. Waking alone was 4% of the huddle until errands were doubled in size.
2. *"A flag and a future are not threads."* The first version had the race inside the engine, against the module rule, and we had not
   run the test that says so. It is now the server's `SharedErrand`, behind a port.
3. *"A straggler is a thread that lost its processor."* Its CPU time was as long as its wall time.
4. *"More workers shorten the even rounds."* The median worker's, yes. From 12 to 24 the slowest worker's hardly changed.
