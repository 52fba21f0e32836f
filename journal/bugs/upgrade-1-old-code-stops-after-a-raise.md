# upgrade-1: after `baton raise-version`, a kill stopped a cluster that still ran code of 0.3.0

**Found by** an independent test of upgrades, `upgrade-1`. [The digest of writes](../310-digests-of-writes.md) caused it.

**How it showed.** On 0.3.0, a deploy gave a stored record its first `==`. The worker was upgraded and the cluster version raised, but nothing was deployed yet.
A `void` workflow passed that record to another entity twice. After a kill, the worker stopped with `Replaying the log ... gave other results`, in two runs of two. Without the raise it served.

**Cause.** Code of 0.3.0 keeps [language-5](language-5-migrated-object-behaves-otherwise.md), so that its logs replay as they ran. Two references to a migrated record become one object or two,
depending on when their entity was last encoded. The digest went by the cluster version alone, and saw a difference that no reply showed.

**Fix.** A generation digests writes only if 0.3.1 or later compiled its code. Each batch still says which digest it has, so no format changes.

| option | why not |
| --- | --- |
| Mend language-5 for old code too | The end of a log of 0.3.0 would not replay as it ran |
| Leave the sharing of objects out of the canonical form | It weakens the digest of all code, and language-3 differs in values too |
| Have `raise-version` deploy | A deploy may be refused, and a kill may come between the two |

**Tests.** `EarlierCodeTest`, both of whose cases failed before. `benchmarks/faults/run.py upgrade` runs a whole upgrade from a real release.

**Cost.** Until its first deploy, an upgraded cluster compares only replies, as 0.3.0 did, and its code keeps language-5. Another JDK refuses to replay those batches, as it does before the raise.
