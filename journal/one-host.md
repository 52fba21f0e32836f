# The main job on one host

The aim was 200,000 sold a second at a p99 of 250 ms on one 32-core host, log and load included. **We missed it.** At
scale 1, three runs of 60 s each sold 117,600 to 117,700 a second, at a p99 of 104 to 140 ms and 95 to 108 µs of CPU a
sale. One run at a higher rate sold 145,609, at a p99 of 1.3 s. We did not try the rates between. The peak is about 34
times PostgreSQL's, where the aim was 60. The output is in [docs/results/one-host](../docs/results/one-host).

## The steps

Each row is one run of 5 to 7 s at 213,000 requests a second, which is overload, on a quiet 32-core AMD EPYC virtual
machine. `benchmarks/breakdown.py` made them. Scales and machines differ, and the compiler and scheduler changed
meanwhile, so **no row isolates one change**.

| | scale | workers | sold/s | µs a sale | engine threads busy | pauses, all workers |
| --- | --- | --- | --- | --- | --- | --- |
| first look | 0.03 | 8 | 76,373 | 86 | 36 to 85% | 0.14 s in 7 |
| 2 GB young generation | 0.03 | 8 | 76,095 | 87 | 37 to 86% | 0.13 s in 7 |
| the same | 0.03 | 16 | 80,678 | 111 | 23 to 86% | 0.26 s in 7 |
| and compact headers | 0.03 | 12 | 73,449 | 95 | 28 to 88% | 0.20 s in 7 |
| a946064's scheduler, default heap | 1 | 16 | 117,326 | 110 | 41 to 71% | 1.35 s in 7 |
| flat overlay, fixed young generation, compact headers | 0.15 | 11 | 137,857 | 74 | 55 to 85% | 0.15 s in 6 |
| the same | 0.15 | 16 | 134,677 | 101 | 43 to 74% | 0.57 s in 6 |
| the same | 0.15 | 24 | 156,931 | 103 | 40 to 79% | 0.26 s in 6 |
| 3d1e8fd, with such a heap by default | 0.15 | 14 | 136,691 | 109 | 47 to 82% | 0.14 s in 5 |

At scale 1 the collectors' pauses added up to a fifth of the time, and in lock-step rounds every worker waits for each.
So we made two changes. The overlay, which holds changes until their snapshot is on disk, now keeps a few large arrays
and no object for a key (`Layer`). And `cluster up` gives a worker a fixed heap with up to 2 GB of it young. In the final
runs, with 12 workers at a rate that they sustain, pauses were 0.9 s in 60.

We report 12 workers. 24 sold more, but took 149 µs a sale at 122,000 a second, where 11 took 89.

## What limits it now

The host is not full: the final runs used about 12 of its 32 cores. A round lasts as long as its busiest worker, whose
one engine thread is about 85% busy at the peak. From the busy shares with 11 workers we estimate that a request takes
6.8 µs of that path: 3.7 for a worker's even share, 2.1 that only the hot worker does, and 1.0 of waiting. 200,000 sales
need 4.7. More workers shrink only the first part, and less than in proportion. `uniform` peaks at 177,000 on 12 workers,
so the hot event is not the only reason.

The engine thread's profile is flat: no method has over 5% of its own. A request allocates about 36 kB, a quarter of it
in copies of packets. Next we would overlap one batch's guesses with the huddle before it, remove those copies, and read
the store in groups so that cache misses overlap. None of these has been tried.

## Other misses

- Snapshots raised p99 from 118 to 175 ms, or 48%, where the aim was 20%. That is one run of 10 s each, at scale 0.05.
- `all-hot` peaked at 72,000 (aim 80,000), `chains` at 143,000 with a p99 of 1.1 s (aim 150,000 at 250 ms), and `tpcc` at
  18,000 (aim 50,000), with 195 rounds a batch.
- A light load is dear: at 1,000 a second the cluster kept about 7 cores busy, since nothing paces small batches.
- Scale 1 and one run of 60 s take about 57 GB of disk, so each run had its own cluster, and we made no ten-minute run.

## Wrong guesses and failures

- **That a small scale would do for tuning.** At scale 0.03 neither workers nor heap changed anything, and there were as
  many re-executions as requests. We take it that chance tied each large batch into one huddle, on one worker.
- **That the log would be the dear part.** At full rate it takes 10 to 15 µs a sale.
- Background threads cost up to twice as much in some runs as in others, such as 19 against 10 µs in the final three. It
  was often a fresh machine's first run. We suspect memory touched for the first time, and did not check.
- One machine failed as it began a run with 54 GB of pre-touched heap, and we do not know why. The run before it, on the
  default heap, showed 113,000 to 131,000 sold a second on a contended host. It ran out of time, and has no result.
