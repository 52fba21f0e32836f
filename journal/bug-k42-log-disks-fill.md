# K42: the log nodes' disks filled

**How it showed.** In [a run of faults](../docs/results/speed/faults.txt), log disks of 8 GB were full after 48 million sales, and the cluster stopped. No base had been written and no delta trimmed, since the state only grew.

**Cause.** The disks were too small for the state. It is still so that a growing state gets no base, and that is right: its deltas are the state, so a base would add a second copy and let nothing go until a third.

A base is due once the last one and the deltas since are three times the state (`SnapshotCoordinator.isBaseDue`), and those deltas have `minBytesBetweenBases`. The log keeps what follows the base before the latest.
So just before a base is committed it has at most three states from the spare base on, three from the latest on, the new base, and the deltas of the time that takes. The state here is the largest of that time.
Beside that come twice `minBytesBetweenBases`, a partly trimmed file of 64 MB for each of twelve streams, the code of every deploy, and whatever `keepFeedSeconds` keeps.

The bound has one hole. A base begins again after a change of generation, and what had been written of it stays until the log is trimmed past it. So a cluster whose generations are always shorter than a base never trims.
That run wrote no base, so it did not meet this. It is open: to resume a base, the log would have to record each finished part, since the next generation has other owners.
A store is also scanned in the order of its writes, so no partition is finished before the whole base is. To drop the pace of an overdue base would gain little, as that is 100 MB a second by default.

**Fix.** None to the code. [The sizing](../docs/operations.md#sizing) now has these terms.

**Test.** `BasesTest.theLogStaysWithinAMultipleOfTheState`, with keys that do not compress: under twice a state that only grows, and under eight times one that is overwritten. A test beside it shows the hole.
