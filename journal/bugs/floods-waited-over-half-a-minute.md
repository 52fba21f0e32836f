# A flood on slow workers waited for over half a minute

**The fix below is not in the product.** It was tried twice. With the second form, `baton simulate faults --races --eager --seed 710596` [left nine questions unanswered](../398-disputes-between-hosts.md#the-seed-that-stopped-the-second-attempt). [Another rule](../710-disputed-cohorts.md), which needs no floor under the window, has since ended the disputes, and `SlowLoansTest.aFloodOfChainsThatCrossHotObjectsEndsInTime` holds.

**Found by** the recording check, in the plans `cold` and `default`, as a break of P13.

**How it showed.** Of 28,800 calls that were sent at once to cold workers, some waited 37 to 75 s.

**Cause.** With slow round trips, hosts took the same objects from each other without end, and long chains filled the least admission window.

**Fix.** [Three rules](../398-disputes-between-hosts.md), which that page gives with their options and costs.

**Tests.** `SlowLoansTest.aFloodOfChainsThatCrossHotObjectsEndsInTime` had no answer in 120 s before. Two more of that class, and one of `AdmissionQueueTest`, were expected failures, and keep their loads and limits.

On eight shared cores, the longest waits of `cold` were then 21.6 s with seed 70815 and 20 s with 91002. The host was quieter than in the runs before the fix, so those are no comparison.

**What is left.** Workers that got only a tenth of a core each still needed 52 and 68 s for that many calls, and once answered nobody for 11 s.
