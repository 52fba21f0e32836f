# The work on speed for 0.4.1, and the fixes beside it

This covers the commits after 24bd0272. Models wrote the changes and the tests.

## Speed

**Only the rate of 1,000 workers met its target.** [Page 650](../650-where-the-time-goes-on-128-machines.md) has the tables for separate machines, and what stands in the way of each figure.

| change | page |
| --- | --- |
| links share a budget, and packets are cheaper | [651](../651-links-take-turns.md) |
| hosts near the leader | [652](../652-hosts-near-the-leader.md) |
| streamed replies, and the collector's pauses | [670](../670-the-wait-outside-the-engine.md), [653](../653-parts-and-the-drivers-tunnel.md) |
| the hot thread and the digest | [660](../660-what-a-host-still-spends.md) |
| followers sync beside Kafka's leader | [681](../681-the-commit-without-spools.md) |
| more snapshots in a large cluster, an even share for each origin, and a slow leader's handover | [690](../690-a-failover-in-a-large-cluster.md), [691](../691-origins-share-one-queue.md), [692](../692-a-slow-leader.md) |
| chains that disputed their objects | [710](../710-disputed-cohorts.md) |

[A timing of one host](one-host-0.4.1.md) was spoilt by other tenants. Sixteen machines, the mixes and the profiles were not run. A slow leader's handover has been seen only in the simulator. The heuristics grew by the spread of hosts, that handover, a log node's starvation, and two rules for chains.

## Losses and wrong answers

| | state |
| --- | --- |
| spools, with `mended-1` to `-3` | [Retired.](../680-spools-are-retired.md) A crash of a leader of 0.4.0 can still lose commits, if a log node of 0.4.0 has cut a spool off or a disk is under 2 s old, another disk is bad, and the workers lost theirs |
| `vault-9`, `mended-4`, an image on its original's bucket | Fixed, but for an image that keeps its host's memory, or of a cluster of 0.4.0 |
| an ended run's result, `releases-5` across the upgrade, K89, K90, K93, K94 | Fixed. That added one method, `Run.migrateResult`. A text result whose reader comes with a later deploy stays open |
| K87 | Open for shared counters, flags in a number, and code that no generated call reaches |
| K101, and the false 409 | Fixed, but for a list beside `values()` in another order. The client now reads a view's map through `Unsafe` |
| K106, a user's dated ID | Open. Five designs were weighed, and none was built |
| a reworded retry of a call that 0.4.0 answered | No fix is possible, since the words are stored nowhere |

## The independent tests

[The archive](independent-tests-of-speed-0.4.1.tar.gz) has their sheets and scripts.

`second` tried the first of those fixes, and found two bugs, `retries-of-views` and `text-results`. Both were mended but for the cases above, and nobody has tried those mends.
It left a lead: workers of 0.4.0 that keep retrying lengthen a spool, after which a new worker led without `trust-disk`. Nothing was lost in its four runs.

`record` checked the promises on 988b5f60. **Nothing acknowledged was lost, and no answer was wrong,** in seven standard plans, seven power losses, and clusters of 25 and 26 workers, one of them upgraded from 0.4.0. It judged those two only up to their last purge.
It found that **the feed of 26 workers falls behind for good,** on crowded cores. That is open, and has no test in the project. More frequent snapshots may have made it worse. An idle cluster also dismissed a worker for 110 ms of pauses.
It did not reach hubs, or work that spreads beyond the leader's row, and the last three changes to the engine came after it.

## Tests that changed

[The second readings](second-readings-0.4.1.md) made `SettledCutTest`, `RollingUpgradeTest`, `SlowLoansTest`, `SyncTest` and `HashDiskTest` strict again. The loosened `SettledCutTest` had passed with its bug put back. `ClientValuesTest` is still looser.
`second` found that `LessonsTest` no longer tests learning within a second, and that **the takeover of 0.4.0's spools is tested less than before:** its simulations and 16 planted bugs went with the spools.

`record` found `PacketRelayTest`, `PricesTest` and `TurnPacerTest` weaker than the tests that they replaced. The first two have their cases back.

Never seen to fail without their change: the tests of K94, of the choice of lanes and successors, of the parts' pace, and those of pages 651 and 652. The early touch of survivor spaces has no test.

## Formats

No release has these yet. What 24bd0272 stored opens, but its workers cannot join these at cluster version 18.

| what | first written by | goes by |
| --- | --- | --- |
| the routes of the leader's row, `UseHosts` and `HostsLoaded` | c835f6b8 | version 18 |
| hints in `Closed` and `SpeedSample` | cd4e77b5, f5ba14e1 | nothing, since 0.4.0 skips them |
| a spool's note of a loss | 91edfe99 | nothing. 0.4.0 takes it for damage, and waits |
| a site's file with its first position | d2e63c09 | nothing. Older ones are still read |
| a jar's `used-results`, and kept histories | 5a45799c, final in 28c78ed2 | compiler 4 |
| the client's second digest | adedfdf2 | nothing |
