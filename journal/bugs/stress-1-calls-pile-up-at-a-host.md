# stress-1: large calls piled up at a hot object's host

**Found by** an independent test under stress, `stress-1`.

**How it showed.** Twelve workers of 512 MB were overloaded with calls of 900 kB on one object. Five ran out of memory within 45 s.

**Cause.** Each origin could have a sixteenth of its heap in calls under way, and all of them went to one host.

**Fix.** All origins together now have two such sixteenths (`Quotas.underWayBytes`). An origin that has used its share leaves further large calls in its admission queue, where they take turns, or get a 503.
The first kilobyte of a call does not count, so small calls pass. Each origin may always send one call.

A bound at the host would come too late: the calls are in its heap by then, and its thread may be in a long batch. Credit from the host would need new messages, and so would not work beside 0.3.0.

**Test.** `AdmissionQueueTest.largeCallsGoOutOnlyWithinThisWorkersShareOfAHostsMemory`.

**Cost.** One worker of a large cluster sends fewer large calls at once, even to different objects. With 128 workers of 1,024 MB its share is 600 kB, so a bulk load should use many workers.

**What is left.** One call for each worker is still 1 MB for each. Several hundred workers that all send calls of that size to one object can fill its host's heap.
