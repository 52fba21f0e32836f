# stress-2: the cluster does not recover from too many long calls

**Found by** an independent stress test, `stress-2`.

**How it showed.** For 15 s, 30 clients posted calls of 90 million turns, and then left. No new long call was answered in the next 90 s, and `/readyz` gave 503 on every worker.

**Cause.** A heavy request left its origin's window, and waited in a slow host's backlog, from which nothing was refused or dropped.
And readiness counted only whole posts as replies, so a worker that was working through long posts seemed stalled.

**Fix.** [Heavy requests wait at their origins](../341-heavy-requests-wait-at-their-origins.md), which also lists the options. Any call's reply now counts for readiness.

**Tests.** In `LongRequestsTest`: `theBacklogOfClientsThatHaveGoneIsDropped`, `oneClientsBacklogIsNotRefusedAndDoesNotHoldUpAnother` and `callsThatWouldWaitLongForOtherClientsAreRefusedAndHaveNoEffect`.
`StallDetectorTest` covers readiness.

**Cost.** A heavy request takes one more hop. Patient clients get 503s under an overload of long calls, where they used to wait.
Cluster version 16 has three new messages of the scheduler: `Referred`, `Withdraw` and `Withdrawn`. Nothing stored changes.
