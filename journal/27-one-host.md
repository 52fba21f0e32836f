# The main job on one host

**Partly superseded.** Its figures are those of the first scheduler, which [deferral replaced](62-deferral.md). [The two side by side](71-two-schedulers.md) has later ones.

**To repeat it:** `benchmarks/breakdown.py`, at the commits and with the flags in [the raw output](results/one-host/steps.txt).

The aim was 200,000 sold a second at a p99 of 250 ms on one 32-core host, log and load included. This page ends at e6c822b,
which **missed it**: three runs at scale 1 sold 171,400 a second at a p99 of 178 to 243 ms, and the peak was 199,000.
[A second thread](41-a-second-thread.md) has the steps that then just reached it. [Performance](../docs/performance.md) has every figure, and
[journal/results/one-host](results/one-host) the output.

## The first attempt

At 8c3c702, scale 1 sold 117,700 a second at a p99 of 104 to 140 ms, and peaked near 150,000. Two changes had got it there
from 76,000, both against the collectors, whose pauses had been a fifth of the time: the overlay keeps a few large arrays
and no object for a key (`Layer`), and `cluster up` gives a worker a fixed heap with up to 2 GB of it young. The host was
not full. A round lasts as long as its busiest worker's engine thread, so the work since has gone into that thread.
[A cheaper batch](34-a-cheaper-batch.md) has the scheduler's part, which is the larger. This page has the rest.

## The steps outside the scheduler

Most were measured once, with four or eight workers, on a machine that was busy with other work. The scheduler changed
meanwhile, so no figure for the whole job isolates one of them ([output](results/one-host/steps.txt)).

| step | commit | what it changed |
| --- | --- | --- |
| [Smaller entries, and reads in groups from huge pages](04-state-store.md) | ef8706e | Workers' files halved. Reads fell from 10% of the engine thread to 5%. |
| [Snapshots compressed once](18-snapshots.md), and appended in fewer requests | d8165ae | The log's files fell by a third, and the standbys' copies through the engine threads to about a fifth. |
| [Small batches](33-small-batches.md) go in their manifests | | p50 at 1,000 a second fell from 23 to 17 ms, with the JIT still busy. |
| The old generation is touched ahead of the collector (`HeapWarmer`) | beeca9d | A mean pause of 14 ms became 4. |

**The pauses were page faults.** At scale 1 they were 7 to 10% of the time, at 20 ms each, though only about 20 MB was
live. The collector's log showed system time in them. Each promoted about 5 MB into memory that had never been used, and
in these virtual machines a first touch costs about 4 s a gigabyte. `-XX:+AlwaysPreTouch` confirmed it (14.4 against 5.8 ms),
but it delays every start, so a thread now stays 64 MB ahead instead. Pauses are 3 to 4% of the time near the peak.

**Disk** is now about 1.2 kB a request with the log's three copies, where it was 2.5. One run at scale 1 fits easily. Three
on one cluster left 2 GB of 80, so each final run has its own.

## What did not help

| idea | result |
| --- | --- |
| Pin each engine thread to a core, with or without keeping other threads off it | Slower in all five alternations within one run: batches of 17 to 55 ms, against 14 to 37. |
| A lower priority for jobs and the JIT | Batches of 17.0 ms with `nice`, 18.1 with `SCHED_IDLE` and 17.5 without, over ten alternations. That is noise. |
| Jobs write the disk only while the engine waits (2ba2fd1, reverted) | About 7% more at the peak on the busy machine. On the quiet one it was 3%, and the typical p99 rose from 215 to 246 ms. |
| Collect on all workers at once, at a snapshot's cut | The JVM has no call for it. Filling eden with uncleared arrays works only from optimised code, which it seldom was, and we saw no gain. It is not kept. |
| JIT flags: allocation prefetch, AVX2, more or less inlining | None was faster, with one thread playing all workers. Forbidding deoptimisation cost 17%. |
| 22 workers instead of 16 | 171,000 at the peak, but on a contended host, so we do not know. |

## What limits it now

The hot event's engine thread is 90% busy, and the least busy is at 50%. The host is also fuller than it looks: 32 copies of
a hashing loop did 21 times the work of one, and the runs use about 15 cores. An engine thread takes about 50 µs a sale,
where one thread that plays every worker takes 17. Sockets were a fifth of it in a profile of eight workers, and we take
the rest to be cold caches and shared cores, which these machines give us no counters for. A request still allocates 31 kB.

## Other misses

- A light load is still dear: 6.5 cores at 1,000 requests a second on 12 cold workers, and 1.5 on six warm ones.
- Past their peaks `tpcc` falls by 14% and `uniform` by 27%, with more rounds in a batch. [We found out why later](19-batch-size-under-overload.md#the-third-look-two-rates-that-fell-past-their-peaks).
- There was no time to run 8929541 beside the final commit, or most profiles on the quiet host.

## Wrong guesses and failures

- **That a small scale would do for tuning.** At scale 0.03 neither workers nor heap changed anything, and there were as
  many re-executions as requests. We take it that chance tied each large batch into one huddle, on one worker.
- **That the log would be the dear part.** At full rate it takes 7 to 9 µs a sale.
- **That snapshots added 48% to p99.** That was one pair of short runs. After the changes above, four pairs gave -4 to 13%,
  and we cannot say how much of the difference is theirs.
- One machine failed as it began a run with 54 GB of pre-touched heap, and we do not know why. The run before it, on the
  default heap, showed 113,000 to 131,000 sold a second on a contended host. It ran out of time, and has no result.
