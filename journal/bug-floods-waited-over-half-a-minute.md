# A flood on slow workers waited for over half a minute

**Found by** the recording check, in the plans `cold` and `default`, as a break of P13.

**How it showed.** Of 28,800 calls that were sent at once to cold workers, some waited 37 to 75 s.

**Cause.** With slow round trips, hosts took the same objects from each other without end, and long chains filled the least admission window.

**Fix.** [Three rules](398-disputes-between-hosts.md), which that page gives with their options and costs.

**Tests.** `SlowLoansTest.aFloodOfChainsThatCrossHotObjectsEndsInTime` had no answer in 120 s before. Two more of that class, and one of `AdmissionQueueTest`, were expected failures, and keep their loads and limits.

**What is left.** Workers that get only a tenth of a core each still need over 30 s for that many calls.
