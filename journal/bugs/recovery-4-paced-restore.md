# recovery-4, recovery-7: the cluster waited for a restore that it did not need

**How it showed.** A survivor that had begun to fetch a third of the state as a standby took 21 s to serve, and one that had not begun took 8 s.
After a blackout with one empty disk, the first answer took 22 s and not 2 s, although the standbys had everything.

**Cause.** A standby's restore rests two thirds of the time, and went on doing so once the worker owned its partitions. And the winner of a claim kept the owners by name,
although each join says what its disk holds.

**Fix.** A running restore gets all cores once the worker owns some of its partitions, or is dropped if those are less than half (`RestoreRunner.makeWayFor`).
After a blackout, a partition whose owner's disk lacks it goes to a disk that has it, the standby's first (`PlacementPlanner.followDisks`). The shares are evened out later, while the cluster serves.

In a failover among running members, the claimant asks the standbys of the lost workers what their disks hold, while its claim goes through the log (`FailoverHandler.askStandbys`).
A partition whose standby lacks it goes to another disk that has it, or else is shared out, so that all survivors fetch alike. Nobody waits for these answers: a standby whose answer is late is promoted by name.

**Test.** Two tests of a standby that becomes an owner in `RestoreTest`, and `EmptyDiskTest`.

**Cost.** After a blackout, the first roster waits until each worker has said what its disk holds, which may take another heartbeat or two. There are two new frames on the wire.
A standby that had nearly finished its copy is relieved of most of it too.
