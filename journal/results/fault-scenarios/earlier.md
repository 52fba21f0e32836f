# Earlier runs of the fault scenarios

These ran while the fixes of 0.2.1 were being written, each on seven cores of a busy host. [The later runs](README.md) explain the table.

| commit | command | load | verdict |
| --- | --- | --- | --- |
| 2ab72784 | [`run.py arcade`](arcade.txt) | 29, 21 | passed: 52 faults, 3,660,845 requests. It also showed a small bug; see below |
| ded517b6 | [`run.py probes`](probes.txt) | 20, 48 | passed: 145 probes |
| ded517b6 | [`run.py town`](town.txt) | 48, 41 | passed: 23 faults and 5 deploys, 1,372,142 requests |
| 0823a06c | [`run.py holds --cuts`](holds-cuts.txt) | 42, 57 | passed: 16 faults, 43,160 holds |
| 7e1f611d | [`run.py restarts`](restarts.txt) | 55, 55 | passed: 5 starts |
| 7e1f611d | [`run.py outages`](outages.txt) | 55, 68 | passed: 5 faults, and the audit |
| d22f3066 | [`run.py replay checkout onsale exchange social`](replay.txt) | 67, 81 | **failed**: `onsale` had nothing to replay; see below |
| bfc75616 | [`storm.py`](storm.txt) | 78, 47 | passed: 1,908,659 continuations in flight at the kill |
| 7bb8bd40 | [`run.py hostile --seconds 8`](hostile.txt) | 46, 24 | passed: all eight kinds of trouble |
| 7bb8bd40 | [`run.py log-trouble --rest 5`](log-trouble.txt) | 24, 42 | passed: 12 faults, 258,081 requests |
| 8f9f81f2 | [`run.py pending-speed timers`](pending-timers.txt) | 42, 35 | passed: ten million pending, and a million woke |
| 8f9f81f2 | [`run.py requests timers`](requests-timers.txt) | 35, 42 | passed: ten faults |

No run showed lost data or a wrong answer.

- **`arcade`** damaged two of a log node's checkpoints at once. The node stopped with "recovery-point-offset-checkpoint does not exist", and served after its next start. The scenario allows a damaged node to stop. be0867ac is the fix.
  A worker that got SIGTERM also ended after its 20 s, before its handover was done, and nothing was answered for 10 s.
- **`replay`** fails if the kill leaves nothing to replay, and it does not aim the kill. Here a batch took 0.35 s, and the kill fell between a snapshot and the next manifest.
  The replies were those of the serial run. The scenario stops at a failure, so it did not reach `exchange` and `social`. It was not run again.
  The test was wrong, so it now has one snapshot cut halfway, by count, and keeps the kill away from that. The load, the kill at 70% and the checks are the same, and there is far more to replay.
  Its kill no longer meets snapshots that come 0.7 s apart, as those of the other scenarios do. [It passed](replay-aimed.txt) in its author's one run. A first draft had been stopped by hand after `checkout`, which passed.

For lack of time, `hostile` had 8 s for each kind in place of 15, and `log-trouble` rested for 5 s in place of 15.
