# N40: an entity that could not be encoded stopped every worker

**Found by** reading, after [compiler-9](compiler-9-state-that-cannot-be-encoded.md). No such entity is known, so the tests plant one.

**How it showed.** The worker that encoded it stopped, and so did each that was sent the retry.

**Cause.** We saw no alternative, since an entity was first encoded after the reply. But [the digest](../310-digests-of-writes.md) now encodes it before its batch is logged.

**Fix.** That failure ends only the generation, and nothing of the batch is committed. The process remembers the entity's class (`CrashReports`).
From then on only hosts write that class there, and they encode each entity after each request. A request that would leave one unstorable gets an abort, which is logged beside its call.

| option | why not |
| --- | --- |
| Quarantine the batch's last writer | On a busy entity that is mostly an innocent one, and the culprit would end every generation |
| Remember the entity, and not its class | Such a bug would hit many entities, and each would cost a generation |
| Refuse the entity's calls, and keep the log from its last stored form | Those calls used other entities too, so no snapshot could ever be committed again |

**Test.** `UnstorableEntityTest`, and `HostLaneTest` for an encoder's thread. Both failed without the fix.

**Cost.** One change of generation for each worker and class. Each write to that class then costs a walk of its entity, until the worker restarts. No format changes.

**Still open.** The failure comes after the commit for [a large, busy entity](../405-digests-of-large-busy-entities.md), before cluster version 16, and if a later call of the same batch mends the entity and a replay stops between the two. That still stops each worker (`UnreadableStateTest.knownIssue...`).
