# A blackout can drop a record that was read but never acknowledged

The log can still do that, and [no order of the copies could prevent it](#why-the-log-still-drops-it). But workers rested acknowledgments and answers on such a record, and now do not.
It was found by reading, and shown in a model and in the simulator. It has not been staged on real nodes.

**How it shows.** A leads a stream in epoch 2, and dies when only C has copied its record *x*. B leads epoch 3, appends *y* at the same offset, and dies before anybody has copied that.
C leads epoch 4, A comes back, and readers are given *x*. If all three now stop before anything more is appended to that stream, `ReplicaCheck` has B lead, and *y* takes the place of *x*.

**Cause.** Copies are ordered by the epoch of their last record. Raft can do that because a new leader commits older records only by appending one of its own (figure 8 of its paper). Kafka's leaders append nothing.

An acknowledged append is on two disks in the epoch of the leader that wrote it, so it stays, and so does all that precedes it. State, code and input are read only at acknowledged offsets.
That leaves those who read the control stream to its end, and outlive the blackout.

**Fix.**

| who read *x* | what followed | now |
| --- | --- | --- |
| A leader, and *x* was a probe. | It took the next offset for proof that no claim preceded its append. If *y* was a claim, it **acknowledged requests that no reader of the log finds.** | `ControlLogWriter` reads again whatever follows its own last acknowledged append. |
| An outsider, and *x* was its own claim. | It led a generation that the log does not have, with the same loss. | It leads only if an append of its own was acknowledged at the claim or after it. Otherwise it claims again, as does any outsider that finds a claim gone. |
| An outsider, and *x* was a snapshot. | It kept that as the target for its disk, in a generation that began from the one before. | It stops as soon as the log or a leader contradicts that snapshot (`LocalSnapshotStore.followIn`), and serves once started again. |
| The same, if it held that snapshot's delta in memory and next saw a later number. | It applied the dropped delta, and the log's next one on top, so its **disk lacked what lay between the two cuts.** | `HeldDeltas` counts only the latest snapshot's generation as committed. Earlier deltas are read from the log. |
| A worker's `LogReader`. | It never saw *y*, so its lists and feeds could stay behind for good. | `ControlLogState.readOn` compares the records since the last that a leader has named as committed, and starts afresh if one differs. |
| A feed, and *x* was a snapshot. | It would go on from another snapshot of that number, and skip or repeat what lies between the two. | It breaks, and its reader resumes at the last mark. |

What a feed, a list or an export has taken from *x* is right, since a snapshot is appended only once its batches are acknowledged, and a replay gives the same state.
Replies and effects wait for an acknowledged append. A backup may hold the batches of *x*, of which no client was answered, like any that are under way. It still restores to a serial run with all that had been acknowledged.

**What is left** are stops, and these are by reading. A worker stops if it had confirmed a longer end than the log now has. One that had read a deploy in *x*
[may refuse its log](../../docs/recovery.md#a-worker-that-refuses-its-log). An outsider that read a claim may wait until it is restarted, if the log now ends before that offset or has another's claim there. The next run of that backup wants a new folder.

## Why the log still drops it

**The attempt.** Kafka lists an epoch as soon as a replica begins to lead it, so C's list shows epoch 4. We had `ReplicaCheck` order copies by the later of that and the last record's epoch,
and extended the model of `LeadershipTest` with the list, for one record and three epochs:

| order | must keep | harm | states | result |
| --- | --- | --- | --- | --- |
| by records | what was readable | none | 126,808 | drops it, as above |
| by the list | what was readable | none | 895,077 | holds |
| by the list | what was acknowledged | empty or shortened disks | 1,140,069 | holds |
| by the list | what was readable | C's disk is lost | 990,802 | drops it |
| by the list | what was acknowledged | a wrong digit in one list | 929,296 | **an empty copy leads, beside two that hold an acknowledged record** |

The list has no checksum, so this trades a record that was never acknowledged for one that was. We did not keep it. A checksummed list would mend the last row, but not the one before:

**No order is right.** Let C lose its disk in the blackout. A then holds *x* of epoch 2, B holds *y* of epoch 3, and A must lead. Now take another history, in which C copied *y*, B acknowledged it, A stayed down, and C lost its disk.
The copies and their lists are the same, since a follower lists only epochs of which it has records, and B must lead. Each history has one lost disk, so a refusal is no answer either.
The controllers' log does differ, but it says only who was in sync, and A may have been so with *y* and be back on an old disk.

**Test.** `DroppedTailTest`, `ReplacedRecordTest` and `RestoreTest.aHeldDeltaIsNotApplied...` for the fix. `ReplicaCheckTest.knownIssueARecordThatWasRead...` and `twoHistoriesLeaveTheSameCopies...` for the log.

**Cost.** A leader reads the log once more after a probe or a rival's claim. A worker whose claim timed out claims again, though the first may have landed. A disk that is still behind at a generation's first snapshot reads the earlier deltas from the log. Each poll of a feed fetches the last control record again. None of these was measured.

## An attempt to trust a read only after an append

Raft's rule is to trust a read only after an append in the present epoch, and [backups follow it](lognode-8-backup-read-a-record-that-was-dropped.md). We had `Joiner` call `Log.secureEnd` too.
The simulator's log began a new epoch at each blackout. Nothing of this ran on real nodes, and none of it was kept.

| order | result |
| --- | --- |
| Append, then read | The worker appends to a log that it has not judged. Five tests of `WitnessTest` fail: a probe in an empty or old copy could outrank the whole one when that returns. |
| Judge the log, append, and read again | `WitnessTest` passes, and a worker that has read a dropped snapshot no longer stops. |

The second ends one stop, which a restart also ends. An outsider wants no partitions, so its disk takes nothing of that snapshot, however long it was read (`DroppedTailTest.anOutsidersDiskTakesNothing...`).
We had believed otherwise. Against that gain, by reading:

- Every look of every outsider would need a quorum of the stream's replicas. A worker that reaches only the stream's leader joins today, and would not then. If it went on without the probe, the stop would be back.
- The first read still notes a deploy in *x*.
- `KnownEnds` still takes a confirmed end for an acknowledged one. To count only ends of the present epoch would hide real losses, since after any plain restart of the log the end is of an earlier epoch, and acknowledged.

The rule belongs in the log: each new leader of the control stream would append before readers see its end. But such a record also lets old copies outrank the right one, before any worker has judged them.
