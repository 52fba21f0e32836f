# A later log folder beside copies that were put back and have run

Such a folder is [now refused](../224-two-histories-of-the-log.md). This page tells how it stood before.

**How it shows.** Old copies of all three folders are put back and run. One node then gets its later folder again. The other two crashed in Kafka, and nothing served.

**Cause.** The copies have begun another history with the same cluster ID, topics, epochs and offsets. Raft takes two records of one epoch and offset for the same record, and so does `RejoinCheck`.

**Why it is not refused.** A node's status gives only the end of its controller's log, so such nodes look like any that lag. To tell, they would have to exchange checksums at an offset that both still have, which is a new protocol.
It takes three old disks, which the contract does not tolerate, and workers that kept their disks refuse the copies. [The way back](../../docs/recovery.md#a-worker-that-refuses-its-log) is to empty the two and trust the one.

**Test.** `AdmissionTest.knownIssueALaterFolderIsAdmitted...` shows that the node is let in. It does not run Kafka.
