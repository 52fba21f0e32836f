# A snapshot and an overdue request waited for each other

- **Found by** the campaign of faults, `simulate faults --races --eager`, on seed 592, and earlier on [seed 1442](../results/seeds-0.4.0.md).
- **How it showed.** The cluster had not answered everything 45 s after the last fault. The leader gave no positions for 13 of the 48 s that it took.
- **Cause.** An overdue request keeps its position while it waits for an object that another has pinned. The snapshot waits for that position, and the leader gives the other request none, since `maxUnsnapshotted` requests are in no snapshot. Only the lease ended that.
- **Fix.** Once a cut has waited for 50 ms, four times as many requests may be in no snapshot.
- **Test.** `OrderingTest.aCutThatStallsOnAnOpenPositionLetsSomeMoreRequestsBePlaced`, which fails without it.
- **Cost.** A failover in such a stall can replay four times as much. The bounds on bytes are as they were.
- **What is left.** Seed 592 now takes 42 s, and seed 1442 takes 36, where it took 56. Their hosts have room for no object, which no operator can set, and that still makes them slow. So the known issue stays.
