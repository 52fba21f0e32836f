# An attempt at a secret hash for placement

**Problem.** [Keys with one `hashCode` all go to one worker](bugs/K50-K52-K48-silences-and-one-hash.md). A better public hash would not help, since one key in eight that a caller tries lands on a chosen worker of eight.

**What was built.** [A patch](prototypes/keyed-placement.patch) takes the partition from SipHash, under a secret that it reads from a system property.

| | as it is | with the patch |
| --- | --- | --- |
| 65,536 keys with one `hashCode`, on each of eight workers | all on one | 8,009 to 8,369 |
| the partition of a UUID, on a busy host | 3 to 5 ns | 39 to 68 ns |

Five simulated workers answered 28,800 calls with it, in one seed. It was not run on real processes, or through a restart.

**Why it is not in the product.** It works, and is unfinished. The secret must belong to a cluster and not to a process, and old clusters must keep their hash.
`Partitions.of` is static, and two dozen files encode keys through it. Blocks and the store's records leave the partition out, and work it out again as they are read.
A worker opens its store before it reads the log, so the store would need the secret too, as would backups, restores and exports. A reader with the wrong one would silently find no entity, which is worse than the bug.

Stored clusters could not gain from it without moving all their data.
