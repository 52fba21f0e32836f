# A laggard led beside two empty disks

An independent test of the log found it: `lognode-1` with five log nodes, and `lognode-11` with three.

**How it showed.** One node lagged, and the two others that held a stream came back empty. Within seconds every node was ready, without some 400 acknowledged requests. The guarantees say that the log waits for an operator.

**Cause.** The only guard was the loss of the controllers' majority. Two disks of five are no majority, and of three, a new disk has its vote long before it has its records. `Leadership.corrected` then elected the longest copy that was left.

**Fix.** Lost copies are counted by stream. A copy counts as lost until its disk has been in sync, so a half-finished copy is a lost one. A stream that has no replica in sync or eligible, and two lost copies, gets no leader.
`baton trust-disk` on one of its replicas ends that, and every node says which (`LostCopies`). A survivor that was in sync is still elected with no operator.

- If the laggard had no record of a stream either, no node was behind, and Kafka elected the empty last leader by itself. A new disk now declares itself behind in every stream that it is to hold.
- With more than three nodes, each restart forgot that the disk had been in sync, since it lacked streams that it was never to hold. Under the new rule a plain blackout would then have needed an operator. Only its own streams count now.
- Workers write snapshots to whichever stream of state works, so they would have served on beside a stream that waits, and acknowledged what could never be restored. They now append nothing while any stream has had no leader for 5 s (`LeaderlessStreams`).

**Test.** `LeadershipTest.nobodyIsElectedBesideTwoLostCopiesUntilTheOperatorSaysSo`, `LostDiskTest.aLaggardBesideTwoDisksThatWereLostInTurnLeadsOnlyOnTheOperatorsWord` on real nodes, and `LeaderlessStreamsTest`.

**Cost.** After a blackout Kafka drops one replica of each stream from the candidates, though it may be whole. If the two others are lost, five nodes now ask for an operator where they went on, rightly, by luck.
A stream that has no leader stops all appends, where some used to go on.

**Format.** A byte of a node's status that was 0 or 1 may now be 2, for a trusted disk. 0.3.0 reads that as 1, so nodes are upgraded one at a time. The rule holds once the active controller is upgraded, and only an upgraded node can be trusted.
With more than three nodes, one of 0.3.0 counts as lost from its restart until it is in sync.
