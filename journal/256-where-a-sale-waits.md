# Where a sale waits

```sh
bin/baton bench --urls ... --bulk 100 --rate 213000
bin/baton fleet --workers 16 --rate 200000 --scale 0.015 --planned 15000000
```

## The problem

On 16 four-core machines, the async scheduler first sold 200,000 a second at a median of 112 ms. The aim is a p99 of 100. The metrics said only that a request took 49 ms to run and 40 to commit.
Rented machines also differ so much that two sets cannot be compared: the next 16 gave a median of 198 ms.

## Two instruments

| option | |
| --- | --- |
| Stamp each request at each stop | The machines' clocks differ by more than a leg takes. Not built |
| Only sums | A post of 100 waits for its slowest call, so means say little |
| **A coarse histogram for each stage, timed on one machine** | Travel is what is left of a result, so it has only a mean |

`bench` prints those stages. `baton fleet` runs whole workers in simulated time, where one change can be judged without a cluster.

## What they showed

These are mean waits in ms, in one run each, before the changes of the next three pages. The simulated workers took no time for anything then.

| | post | travel | at the host | positions | run | commit | the log's part |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 simulated, 100,000 a second | 82 | 15 | 0.7 | 11 | 4 | 22 | 12 |
| 16 machines, 213,000 offered, the leader with up to 34% of its time stolen | 193 | 38 | 0.4 | 20 | 8 | 41 | 19 |

- **A post takes 1.5 to 1.8 times as long as its mean request.** Its p99 is set by one request in 10,000, which is mostly one that missed an object at its host.
- **Half of the simulated wait was for paced turns.** Each of a dozen hand-overs took 2 to 4 ms, even between two threads of one worker. [The leader's traffic now skips them](258-urgent-traffic.md).
- **The commit was the ceiling** of the rate. [The leader now appends what overflows a manifest](257-full-manifests.md).
- With one of 16 simulated workers frozen for 400 ms, 79% of single calls were still answered (`--bulk 1 --freeze 400 --rate 50000`). A post of 100 nearly always needs the frozen one, and waits.

## Our wrong guesses

- **"The collectors set the p99."** All 16 together paused for 419 ms in the run above, 14 ms at a time. So we did not try another collector.
- **"Shorter turns are quicker."** In the simulator, `frameMicros=120` took the median from 80 ms to 50. On the machines, 60 took it from 198 to 244, and the p99 from 395 to 987.
  Their tunnel took half a core at 3,600 frames a second, and 85% of one with the shorter turns. The simulator does not model it, so trust that only between builds that send equally many frames.
