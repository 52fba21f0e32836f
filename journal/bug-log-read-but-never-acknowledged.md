# A blackout can drop a record that was read but never acknowledged

This one is open. It was found by reading, and has not been staged on real nodes.

**How it shows.** A leads a stream in epoch 2, and dies when only C has copied its record *x*. B leads epoch 3, appends *y* at the same offset, and dies before anybody has copied that.
C leads epoch 4, A comes back, and readers are given *x*. If all three now stop before anything more is appended to that stream, `ReplicaCheck` has B lead, and *y* takes the place of *x*.

**Cause.** Copies are ordered by the epoch of their last record. Raft can do that because a new leader commits older records only by appending one of its own (figure 8 of its paper). Kafka's leaders append nothing.

**What is at stake.** No append that was acknowledged: that is on two disks in the epoch of the leader that wrote it, so every later leader has it. The producer is not idempotent, so a retry is a new record, and that also saves *x*.
So does the claim with which every generation begins. The commands that only read the log may have seen *x*, and so may a worker in the moment before that claim.

**Why it is not fixed.** The records alone cannot decide. They are just the same if B and C acknowledged *y*, A lagged, and C is back on an old disk, where B must lead.
C's list of epochs does show epoch 4, but only on that disk and without a checksum, so one wrong digit there would have a stale copy lead and lose acknowledged records. A checksummed note comes a quarter of a second late, and the next append seldom takes much longer.

**Test.** `ReplicaCheckTest.knownIssueARecordThatWasRead...`.
