# The log served without records that were only behind damage

This is the rest of log-1, for two bad disks.

**How it showed.** By reading. One node lags, a second loses its disk, and the third has a damaged file. It set the file aside from the damage on, and the laggard led without the last five seconds.

**Cause.** The damaged node claimed only what Kafka's checkpoint said was committed, and Kafka wrote that every five seconds.

**Fix.** The node also reads on behind the damage, and says in which epoch and at which offset its records ended (`Segment.heldOffset`). So does one whose replica is shorter than the checkpoint.
That alone cannot be a reason to refuse: a leader that dies under load has unacknowledged records, and one damaged disk must not stop the log.
But an acknowledged record was on two of three copies. So the hidden records are given up only if both other copies are there and never came so far. If one of them is empty,
or has hidden records too, nobody leads (`ReplicaCheck`). A last batch with a sector of zeros counts as torn by a power loss and not as held, or a blackout could stop the log by itself.

A copy is also empty if its stream has no record yet, as most have in a small cluster, or if its node has lagged since the first. At first that counted as a lost copy too, and one wrong bit in one node's
checkpoint stopped the log. So a node notes when its disk has first been in sync everywhere (`baton-was-in-sync`), and from then on its empty copies count as ones that never came so far.

An old disk looks like a sound one, so there only the checkpoint helps. Kafka now writes it four times a second.

**Test.** `ScrubberTest`, `ReplicaCheckTest`, and on real nodes `LostDiskTest.theLogWaitsWhileItsLastRecordsAreOnlyInADamagedFile` and `LogNodeTest.aWrongDigit...`.

**Cost.** Four small synced writes a second on each node. With two bad disks the log may wait for records that were never acknowledged, until [the operator's word](../docs/operations.md#when-the-only-copy-is-damaged).
So it may if a power loss leaves other bytes than whole sectors of zeros at the end of two copies, or if one disk has both a damaged replica and too high a digit for it in the checkpoint.
And a node that has lost its oldest file, and has a last record that its voucher lacks, refuses to start while the third is down, since that one may have acknowledged the record.
Each of these three was found by reading, and has a `knownIssue` test in `ReplicaCheckTest`. In each, the check is given the same as if an acknowledged record were at stake, so a fix has to tell it more.

## What cannot be seen

Let A lead, and append a record while C lags. B copies it, it is acknowledged, and A dies before its next checkpoint. Now damage that record on A, and put B back to the moment before.
The disks are, bit for bit, those of a cluster in which B never copied the record. That cluster has one bad disk, and must serve. Likewise a last batch whose sector was zeroed
after its sync is the same as one that was never synced. To tell either apart, a node would have to sync a second note before each acknowledgment.
And a file that is cut short is known only by the checkpoint, which has no checksum, so beside an old disk it is the same as one wrong digit there. Those records are on no disk any more.
`ReplicaCheckTest.knownIssue...` shows the loss.

This proves that no rule can always tell. It leaves two narrower cases that could be saved, and neither has been tried. If A's damage lies in a part that C has, the records behind it are whole in A's `damaged-*` file.
A could mend its copy from C and lead with them, but nodes have no way to copy records before they have a leader. And a disk of B that is much older may give itself away by its controller's log.
