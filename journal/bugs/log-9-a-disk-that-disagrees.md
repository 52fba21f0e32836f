# One disk that disagreed about the log stopped the other two

This is log-9, log-17 and log-18.

**How it showed.** A disk of an earlier log on the same addresses took over the controllers' log, and both healthy nodes crashed (log-9). One wrong bit in a cluster ID
made all three refuse to start (log-17). One in `quorum-state` made two wait for each other (log-18).

**Cause.** The cluster ID was derived from the addresses. And every node believed each peer's files, which have no checksum.

**Fix.** The first node draws the ID of a new log at random. Topic IDs, which always were random, tell the logs of 0.2.0 apart. Two nodes that agree outvote the third (`IdentityCheck`).
If its topics are theirs, its file is damaged, and it starts afresh with its replicas. If not, it stays out, touches nothing and says so, and the others count it as an empty disk.
With no majority, none starts. A node also compares the leader in its `quorum-state` with the checksummed record that began that epoch, since a peer that lags cannot help to outvote it.

Two old volumes must not outvote the one that has the current records, though. If one of the two runs, they were the log before the odd disk came, and win. If the odd one runs, they never do.
If all three are starting, there are two dates: a new log's ID says when it was founded, and each node says when its controller's log was last written, which also orders the logs of 0.2.0.
The two win only if the odd log was not founded later, and was last written before theirs. Otherwise none starts, and the operator takes the wrong disks away.

**Test.** `IdentityCheckTest`, `MetadataFileChecksTest`, and a round of `LostDiskTest`.

**Cost.** After a blackout, one disk of a log that is newer than the cluster's keeps the other two waiting until it is taken away.

## A node that answers and never comes

The other two wait for a node that answers them, wherever it may have something that they lack. Three variants made that wait endless, each seen on real nodes after a blackout.

- **A wrong bit in `node.id` or `directory.id`,** on the node with the longest controller's log. Kafka refused the folder, or ran without its vote. A node now keeps a checksummed copy of
  `meta.properties` (`baton-identity`), and restores the file from it. A folder of 0.2.0 gains the copy at its first start. Until then, one wrong character in either is mended from the list of voters in its controller's log (`Voters`). A copy that names another node is ignored.
- **A stray disk beside an unacknowledged record.** The node with that record had been dropped from the eligible replicas, and the other was behind it. That left the stray node, which had never
  said that it was behind, so the stream had no leader. A node that stays out now says so of every stream.
- **A copy of another node's folder** now stays out in the same way, and counts as a disk without a vote.

`MetadataFileChecksTest`, `AdmissionTest.aNodeOnTheWrongDisk...`, and a round of `LostDiskTest`.

## A wrong bit in every file of one disk

After a blackout that stopped all three real nodes: the disk named a topic that the others did not know, and so might have been a later log's.

- A node that starts afresh keeps its replicas, and did so even if their topic IDs were damaged too. Those are now looked at first (`MetadataFileChecksTest.aNodeWhoseTopicIds...`).
- If the same bit is wrong in each, the replicas agree with each other. An ID that differs in one character from that of most nodes is now mended, since IDs are drawn at random (`AdmissionTest.aTopicIdThat...`).

## A wrong epoch or vote

By reasoning only. Too high an epoch forces an election, as any candidate may. Too low a one, or a wrong vote, is what an old disk has too: the node might vote twice in one epoch. It [abstains](log-10-answers-of-different-rounds.md) in every epoch that a peer knows, unless its file already names a vote or a leader there. A wrong vote matters only if
its first vote made a leader, whose log then has a record of that epoch, and so the mark of `RejoinCheck` is at or beyond that record. If this node has the record, it refuses every
candidate that lacks it, and one that has it stands for a later epoch. If not, it is below the mark, as such a candidate is, and those that run below the mark are kept a minority.

## What cannot be seen

Logs X and Y are each founded on empty disks, so neither has a trace of the other. Stop every node, and start two disks of X with one of Y. If X came second, that is one stray
disk, and must serve. If Y came second, it must not. Let the clocks be set back between the two, so that they show the same dates in either order: the disks are then the same, bit for bit.
So only dates can tell, and only while one of them is right. Beyond that it takes a worker that kept its disk. `IdentityCheckTest.knownIssue...` shows it.
