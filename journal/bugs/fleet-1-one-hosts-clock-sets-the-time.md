# One host's clock set the cluster's time

**Found by** an independent test of many workers, `fleet-1`.

**How it showed.** 28 workers ran on four hosts, and one host's clock jumped an hour ahead. All of 100 timers woke half an hour early, their effects were sent, and the time then stood still for an hour.

**Cause.** The leader took the median of itself and its children in the tree, and most of those are its own row, which is one host. Below 25 workers a host with most of the workers did the same, though the log nodes' clocks were right.

**Fix.** Heads of rows pass their rows' clocks on. All workers together have one vote of three, beside the log nodes and the last known time, and a running process lets no jump ahead through. [Page 350](../350-three-votes-for-the-time.md) has the options.

**Tests.** In `ClockTest`, `theLeadersRowIsOutvotedByTheOtherWorkersAlone`, `aHostWithMostWorkersIsOutvotedByTheLogNodes` and `whenEveryClockJumpsAheadTheTimeOnlyGainsSlowlyEvenAcrossAFailover`, and in `WakeTest`, `aTimerIgnoresAJumpOfEveryWorkersClock`.
That last one took the place of a test which required the early wake. Other tests used a jump of the workers' clocks to get the time ahead, and now move the log nodes' too, or let the machines sleep.

**Cost.** After a true correction of every clock, the time lags until it has gained that back, at a tenth, or each worker has been restarted. While most log nodes' clocks are behind, a cluster that starts from cold lags by its outage.

**Format.** Two hints that older workers ignore: `HealthUpdate.clocksBelow` and `Ping.clusterMillis`.

**What cannot be seen.** Workers that start while their clocks and the log nodes' are all ahead see just what they would after a long outage.
