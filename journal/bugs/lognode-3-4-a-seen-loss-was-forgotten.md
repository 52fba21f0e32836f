# A worker saw the log lose records, and served at its next start

An independent test of the log found it: `lognode-3` and `lognode-4`.

**How it showed.** Two log disks came back a moment old beside a laggard. The worker stopped with `The log has lost acknowledged records`, its supervisor started it, and it served without five acknowledged requests (`lognode-4`).
When a stream of state had gone back alone, the cluster acknowledged 1,700 more requests over the hole, and nothing could be restored afterwards (`lognode-3`).

**Cause.** `KnownEnds` held the loss only in memory. The other workers were never told, and nobody compared the streams with what the control stream refers to.

**Fix.** [The log nodes now wait](lognode-1-11-laggard-beside-two-empty-disks.md) in the steps of `lognode-3`. For old disks, a trusted laggard and a Kafka of one's own, the workers do the rest:

- The log tells `SeenLoss` before any call fails. That writes the loss to the disk, and then an objection to the log. It names the cluster, and no snapshot, so it outlasts later snapshots and does not bind a restored cluster.
- The worker refuses that log at each start. A log that lacks the objection is another copy, so the right folders end the refusal by themselves, [and others do not](losses-2-second-old-copy-ended-the-objection.md). Length alone would not do, since new records take the lost offsets.
- Every leader that was not planned reads the objections before its roster, and every leader once a second afterwards (`LossWatch`).
- A new leader also checks each stream's end against the last snapshot, its delta, the code and the batches since (`StreamEndsCheck`).
  A cold start waits for that. At first a failover did too, which broke `BehaviourTest.failoverReadsNoSnapshotFromTheLog`, so there it runs beside the first batches.
- Deleting `store` withdraws an objection, as before. A mark beside the store tells that from a lost disk, which withdraws nothing.
- Appends compare only lengths, and only of streams that are written. After a stream has been without two replicas in sync, each process now confirms its end, and reads back its own last record (`OutageAudit`).

**Test.** Six in `WitnessTest`, from `aLossThatItSawWhileRunningOutlastsItsRestartAndKeepsOthersOut` to `nobodyLeadsOverAStreamThatHasGoneBackAlone`. Also `OutageAuditTest` and `KnownEndsTest`.

**Cost.** A failover waits for two reads of the objections, and so for that stream to have a leader. A cold start also waits for up to 14 small requests and one read of an index. We timed neither. The leader asks for one offset a second.
If the log drops [a record that was read but never acknowledged](log-read-but-never-acknowledged.md), a worker that had confirmed that end now stops the cluster until its store is deleted, where a restart was enough.

**Format.** A `LossStamp` in the store, an empty file `baton-objection` beside it, and a new text in the stream of objections, each only after a loss. 0.3.0 ignores all three, so they do not wait for the cluster version.

**A second pass.** The audit ran beside the appends, so if other records had filled the lost offsets, a leader could answer for about a second. Its first append to the control stream after an outage now waits until its last record is read back (`OutageAuditTest.theFirstAppendAfterTheOutage...`).

**What is left.** The other streams are still audited beside the appends. A hole that was filled while no witness ran is found only by a restore.
The workers' disks may hold all that a stream of state has lost, but nothing writes a new base from them.
