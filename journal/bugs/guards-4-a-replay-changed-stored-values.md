# guards-4: a replay on another JDK changed committed values, and nothing stopped

**Found by** an independent test of the guards, `guards-4`.

**How it showed.** A `void` workflow stored a local time, and sent it as an effect. After `cluster down` under load, the cluster came up on a JDK with newer rules for that zone.
It served. Fields that clients had read as 08:00 were 09:00, and effects went out with two bodies under one ID.

**Cause.** A batch's digest covered only its replies. The log did not say which JDK had run it. And `cluster down` killed, so a planned stop left a replay too.

**Fix.**

- The digest covers every entity that a batch changes, with its timers and effects. [Page 310](../310-digests-of-writes.md) has the design, and the options that were dropped.
- Each batch names its JDK. Another JDK replays it only if its digest is complete ([guards-1](guards-1-two-jdks-in-one-generation.md)).
- When all members leave, the leader drains, cuts a snapshot and dismisses them together. Before, the leader first took over every partition, and then stopped with no snapshot.
  `cluster down` now sends the workers SIGTERM, and kills what is left after 20 s.

**Tests.** `WriteDigestTest`, `JdkUpgradeTest` and `ClusterTest`. The simulator's own replay computes each batch's digest from stored forms, in every seed.
`ClusterTest` used `cluster down` as a blackout. It now kills every process itself.
The new messages changed the simulator's draws, and two tests of `LongRequestsTest` then failed on their one seed. Each had held only by chance: without the new digest they fail on 11 and 21 of 60 seeds, and with it on 12 and 19.
They now run 12 and 20 seeds. The walks' limit is for the mean, and a writer may see a third read's answer once in 50 times.
An independent reading found those replacements looser for a single seed. So the first limits are kept as two expected failures, and as a known issue.

**Cost.** See page 310. From cluster version 16 on, a batch has a flag for the new digest, its input may name entities that the digest leaves out, and owners answer a `Keep`.

**Still open.** A busy entity of over a megabyte, or one of over a kilobyte on a host that has no time to hash it, is left out. A difference in it that is not the JDK's would go unnoticed (`WriteDigestTest.knownIssue...`). No such cause is known.
The end of a log of 0.3.0 names no JDK and digests no write, so it replays as before.
