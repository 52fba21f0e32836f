# Rules that held by circumstance

**Found by** an independent reading of the design, and by [page 276](276-third-attempts-on-the-async-scheduler.md#two-rules-hold-only-by-circumstance). None had given a wrong answer.

| the hole | now | shown by |
| --- | --- | --- |
| A host's encoder read slots that the host still changed, and only a heuristic kept two encoders from returning one object | A batch copies what the encoder needs as it closes. Luggage that the host keeps leaves its parcel, and the encoder asserts that it has no resident | a planted bug |
| A look ahead and a struck run use the real residents, and rest on undo | In a quarter of the scheduler's simulated generations, `UndoAudit` compares each entity before and after | a planted bug. The digest of writes catches that too |
| A shard must not hurry an envelope to itself, and hurried ones must be delivered before a turn | Both are asserted | `OvertakingTest` |
| A lane told its host the time at which the job was queued | It reads the clock for each turn | `HostLaneTest`, which failed before |
| The scheduler's messages and a store's files have no tags | Their bytes are pinned. 0.3.0's classes give the same, but for four messages that need cluster version 16 | `PinnedMessagesTest`, `HashDiskTest` |
| A disk that returns an older version of one block was never tried | The files only grow, so that is a torn or damaged record. The store opens at an earlier state, or empty | `HashDiskTest` |
| The simulated disk had one of the behaviours that its port allows | The seed chooses what a scan does with a rewritten key, and whether expired records stay | every campaign, and `ExpiryTest` |

**What the varied disk found.** The port let a scan give any value that a key had had since the scan began. A disk that gave the first one spoiled a fill, in seed 2, since the receiver does not apply earlier deltas again.
The real store gives only values that are current in that step. So the port was too loose, and no store was wrong. The port now says so, and `HashDiskTest` holds the real store to it.

**What is left.** The pins cover neither a replay's messages, nor compressed blocks, and nothing checks that a new message waits for its cluster version.
A fill is still not checked against the log, which has no digest of a partition. An owner whose store is wrong in spite of its checksums already answers from it, so such a check would be too late.

**Cost.** A pass over a batch's busy keys as it closes, and a reading of the clock in each turn. Neither was timed.
