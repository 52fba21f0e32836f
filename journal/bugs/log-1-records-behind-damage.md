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

An old disk looks like a sound one, so there only a note of what is committed helps. Kafka now writes it four times a second.

**Test.** `ScrubberTest`, `ReplicaCheckTest`, and on real nodes `LostDiskTest.theLogWaitsWhileItsLastRecordsAreOnlyInADamagedFile` and `LogNodeTest.aWrongDigit...`.

A node that is behind a peer of 0.2.0 has its broker distrusted after the first check of its files, and Kafka could then cut an older segment with no cut noted. It now checks them all first, which reads its whole log (`AdmissionTest`).

**Cost.** Small synced writes, up to eight a second on each node. With two bad disks the log may wait for records that were never acknowledged, until [the operator's word](../../docs/recovery.md#when-the-only-copy-is-damaged).
So it may if a power loss leaves other bytes than whole sectors of zeros at the end of two copies, which is just what an acknowledged record looks like that is damaged on both (`ReplicaCheckTest.knownIssue...`).

## What a second pass found

1. **Whole records behind earlier damage were given up,** if the second bad disk was old and they were younger than the checkpoint. On real nodes a stream went back from offset 13 to 9. A refusal is no answer, since one damaged disk
   looks the same. So a node now mends such a gap with a peer's batches before it cuts anything, and can lead with what lies behind (`Mender`). A batch of one offset and epoch is the same bytes everywhere, so it fits in place, and the node's own list of epochs says
   whether a peer's batch is the one that it had. A missing file, the oldest too, is fetched in the same way, and a wrong digit in that list is found. Until it has tried, the node says so, and nobody starts or is elected on its word.
   The batches go over the status port (`Donors`), since Kafka may be running nowhere.
2. **A file that was cut short was known only by Kafka's checkpoint,** which has no checksum, and so could not be a reason to refuse. Nodes now keep a note of their own that has one (`baton-committed`).
   For the same reason, too high a digit in the checkpoint of a damaged disk no longer stops the log.
3. **An old disk counted as one that never came so far,** even if it lacked records that were noted as committed. If only one copy reaches that note, another has gone back, and hidden records count as acknowledged.
4. **A cut was forgotten as the broker started.** If the one whole disk was lost before the node had caught up, a laggard led without a word. The node now tells of its cut until it is in sync, and notes one for a replica that it sets aside.
5. **The operator's word did not work.** With `baton-cuts` deleted, the next start found the replica shorter than the checkpoint, and refused again. The notes are now lowered once the cut has been written down.
6. **After a damaged checkpoint Kafka read every segment, and the node had checked only the last two.** Kafka deletes whatever follows damage. The node now checks them all. With both checkpoints damaged, its first start also failed.

Tests: `MenderTest`, `DonorsTest`, `ScrubberTest`, `ReplicaCheckTest`, and on real nodes `LostDiskTest.recordsBehindDamageAreSaved...` and `aNodeTellsOfItsCut...`.

## What a third pass found

1. **A wrong digit in the list of epochs let a deposed leader's records replace whole ones.** The list made sound batches look damaged, and vouched for the peer's. A batch whose checksum and offset are right now gives way to no other.
2. **Nothing was mended once that list was lost.** The first whole batch behind the gap now stands in for it: up to there the replica was the log of that batch's leader, so a peer's batches of the same epoch are the ones that it had.
3. **Garbage after the last record of an older file** had all later files set aside. It is now cut off alone.
4. **Under TLS the request for records travelled in the clear,** and a batch does not name its stream. Whoever could change the request could have chosen another stream. It now goes inside TLS. A list of hosts in `max.connections.per.ip` also closes that port to records.
5. **One disk stopped the log, with a damaged file, a damaged `baton-committed` and too high a digit in Kafka's checkpoint** (seen on real nodes). That checkpoint is no longer believed beyond the end of the file's records.
   It still is where damage hides that end, as zeros do, since a replica that has lost committed records looks the same.
6. **One wrong digit stopped the unused streams of a cluster that came from 0.2.0** (seen on real nodes), as no folder had `baton-was-in-sync`. A folder whose broker ran under 0.2.0 now gets it at its first start.
   That is wrong only for a disk that was replaced and had not caught up when 0.2.0 stopped. It then counts as a laggard, as an old disk does.
7. **Kafka could still cut segments that the node had not checked.** After any damage the broker is distrusted, and reads from a recovery point that may be a minute old. A start that finds damage now checks every segment, which takes as long as reading the log.

Tests: `MenderTest`, `DonorsTest`, `ScrubberTest`, `SecureLogTest.aRequestForRecords...` and `LogNodeTest.aWrongDigit...`.

## What a fourth pass found

1. **Without the list of epochs, no gap of an earlier epoch was mended** (seen on real nodes, where a missing file spanned an election). A donor that has reached the epoch behind the gap has followed the same leader,
   so all its earlier batches are taken too.
2. **A caller could forge the batch that stands in for the list,** by putting its bytes into a record. If that record was damaged and the list lost, a deposed leader's batch took its place.
   The node now goes by the damaged batch's length, or else by the file's last run of whole batches.
3. **Settings that bar nobody turned mending off,** such as `max.connections.per.ip=1000`, `advertised.listeners`, or a plain listener on all addresses. The node now goes by what Kafka makes of them. A negative limit for an address bars it as zero does, which we missed at first.
4. **A list that was missing came back with holes** (seen on real nodes). Kafka listed only the epochs of the few files that it read, so sound files looked damaged, and the node stopped again.
   With no peer to mend from, it would then have cut them off. A missing list now makes Kafka read every file, as a damaged one does.
   Kafka reads files that lack an index first, such as mended ones, and then lists no earlier epoch. So all the replica's indexes go with its list.

Tests: `MenderTest`, `ScrubberTest` and `LogNodeSettingsTest`.

Real nodes with files of 6 KB also went through rounds of random damage to one disk, alone or beside an old disk and a laggard, and lost nothing. Their copies ended equal, but could begin at different offsets,
since each node deletes the files below a trim in its own time, and an emptied copy begins again at the trim.

## What is not mended

The replica is then cut off as before. The records behind the damage stay in `damaged-*`, and the limit in the next section holds for them too.

- **Every peer that is heard lacks the damaged part,** or has damage of its own before it in the same file. Records cannot follow a hole.
- **The list of epochs is lost, and no peer has reached the epoch behind the gap.** A peer's batches of an earlier epoch may be a deposed leader's (`MenderTest.knownIssue...`).
  Once the gap's bytes are gone, the disks are the same whether they are or not.
- **Kafka's listeners or authorizer bar somebody, and there is no `--peer-cert`.** The nodes cannot tell each other from strangers before Kafka runs, and records must not take a less guarded way (`DonorsTest.knownIssue...`). That flag can be added to such listeners.
  Kafka's own port is no way either: a broker that runs can be elected, which is what must wait for the mend.

### An attempt to refuse instead

We tried the rule that nobody leads while a copy has whole records behind unmended damage, and later ones than every other copy. It ends the loss, but lets one damaged disk stop the log.
`ReplicaCheckTest.oneDamagedDiskNeverStops...` tries all small cases, and fails at once: the leader dies with two records, its followers have only the first, and that one is damaged on the leader. Any leader that dies under load is in that state.
No narrower rule can work, since these are bit for bit the disks of a cluster in which one follower copied the second record and was then put back. Only serving with the hidden records is right for both, and that takes the mend. So the rule was removed.

## What cannot be seen

Let A lead, and append a record while C lags. B copies it, it is acknowledged, and A dies before its next note. Now damage that record on A, or cut it off, and put B back to the moment before.
The disks are, bit for bit, those of a cluster in which B never copied the record. That cluster has one bad disk, and must serve. Likewise a last batch whose sector was zeroed
after its sync is the same as one that was never synced. So no rule can refuse, and none can serve with that record, which is on no disk any more. Later ones cannot follow a hole.
`ReplicaCheckTest.knownIssue...` shows the loss. It takes a disk that is old by no more than that note, which is about half a second, or that was idle until then.

Syncing a note on two disks before each acknowledgment would tell these two histories apart, at twice the latency. It would not end such losses, since [two old disks](log-1-short-replica-leads.md#what-cannot-be-seen) forget the notes too.
