# K42: the log nodes' disks filled

**How it showed.** In [a run of faults](../results/speed/faults.txt), log disks of 8 GB were full after 48 million sales, and the cluster stopped. No base had been written and no delta trimmed, since the state only grew.

**Cause.** The disks were too small for the state. It is still so that a growing state gets no base, and that is right: its deltas are the state, so a base would add a second copy and let nothing go until a third.

A base is due once the last one and the deltas since are three times the state (`SnapshotCoordinator.isBaseDue`), and those deltas have `minBytesBetweenBases`. The log keeps what follows the base before the latest.
So just before a base is committed it has at most three states from the spare base on, three from the latest on, the new base, and the deltas of the time that takes. The state here is the largest of that time.
Beside that come twice `minBytesBetweenBases`, a partly trimmed file of 64 MB for each of twelve streams, the code of every deploy, and whatever `keepFeedSeconds` keeps.

The bound had a hole, which that run did not meet. A base began again after each change of generation, so a cluster whose generations were always shorter than a base never trimmed.

**Fix.** [The sizing](../../docs/running.md#sizing) now has these terms, and a base outlives its generation. A store is scanned in the order of its writes, so no partition is finished before a scan is.
A base is therefore written in slices of partitions, with one scan each, and the leader logs an `UnfinishedBase` after each slice. The first slice is everything, so a base that nothing interrupts costs what it did.
The next leader goes on with half the slice that was interrupted, and doubles it after each success. Any disk at or past the base's snapshot may give any slice, since the deltas from there on go on top.
Two smaller things also kept short generations from trimming. A finished base waited for the next snapshot, and now has one cut at once. And the offsets up to which the log may be trimmed moved only with a generation's second snapshot.

A generation must still outlast one scan of a store, and the writing of a 256th of the state. What was written of an interrupted slice stays until the log is trimmed past it.

**Test.** `BasesTest.theLogStaysWithinAMultipleOfTheState`, with keys that do not compress: under twice a state that only grows, and under eight times one that is overwritten. `theLogIsTrimmedThoughEachBaseIsInterrupted` has generations a third as long as a base, and then restores an empty disk.
Every fault simulation compares each base with the deltas that it replaces (`BaseAudit`). In 3,000 seeds that was 7,166 bases, 1,161 of them in several slices.

**Cost.** A new record in the control log, of 1 or 2 KB with each snapshot while a base is under way. Backups do not hold it. An interrupted base scans the stores more than once, and a leader reads one more index as it starts.
