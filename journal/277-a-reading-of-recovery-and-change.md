# A reading of recovery and change

## The problem

The round scheduler, which wrote every log of 0.2.1, was [deleted](230-deleting-rounds.md) on the day that [failovers](267-the-stages-of-a-pause.md) and [planned changes](270-planned-changes-under-load.md) were shortened.
A reader who wrote none of that tried to lose data through it, and lost none.

## On real processes

An application of 200 accounts had transfers, walks over up to 60 of them, endless loops, timers and effects. Each reply holds a hash of its accounts' whole history.
An audit sends every ID again, and compares the replies and the state with a serial model. It also checks that reads were fresh, and that each timer and each effect's answer took effect once.
Each case ran once, and passed.

| case | IDs | acknowledged before the audit |
| --- | --- | --- |
| 0.2.1 with `busyPollFactor` loses one of three workers under load, and then every node. The new code replays 12,920 positions | 15,681 | 12,021 |
| Its backup, taken under load, is restored onto four workers (twice) | 15,681 | 10,540 |
| 0.2.1 with four removed settings is killed, restarted, given a deploy and killed again. Its log nodes are upgraded one at a time | 26,841 | 23,541 |
| The new command adds to that cluster's old backup, and restores it | 31,581 | 31,581 |
| The first restored cluster has four rounds of a deploy, a leave, a join, a kill and a freeze. Two stores are deleted, a log node is killed, and then all workers | 171,281 | 146,497 |

In the last, runs waited across the deploys, which renamed a wait, reordered its variables and edited a stored key's `compareTo`. Thresholds were lowered so that drills and snapshots by load happened.
A first try could not restart its nodes, by a mistake in the script, and so lost all four workers in turn. Its audit of 93,121 IDs passed after `cluster up`.

`cluster start` could not start a worker of 0.2.1 that had been given a removed setting, since it repeats the old flags. `cluster up` drops them.

## In the simulator

The fault campaign never sets `snapshotRequests`, and a worker drills only once, after ten busy seconds. A scratch build set the first to 1, 2 or 4, drilled all the time,
and compared each read of the control log's tail with a read of the whole. 300 seeds of five applications made 6,497 drills and 11,957 such comparisons, with no violation and no difference.

## Wrong guesses

- **That a tail lacks a restored cluster's batches,** which precede its snapshot's record. That snapshot's offset in the control stream is zero.
- **That a host stores a new class after it has reported its classes.** An owner cuts only after every actor's mark.
- **That a deploy's second pass accepts a value that the first refused.** A refused value is not remembered.

## Not tried

[The check for two histories](224-two-histories-of-the-log.md) and `raise-version` were only read. An exception in a drill would stop its worker, and each worker that drills the same input. We found no input that throws one.
