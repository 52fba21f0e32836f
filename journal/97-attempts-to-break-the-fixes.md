# Attempts to break the fixes of 0.2.1

**To repeat it:** `bin/baton differ --app APP --requests FILE` compares a program of your own with its plain run.

Most fixes were given to somebody who had not written them, to try variants that the reproductions had not. This page has what those readers reported, in their own counts.
Their programs were not kept, except where one showed a bug and became a test. Nearly every reading found a bug, often one that a fix had caused, so more are likely.

| the cause | tried | found |
| --- | --- | --- |
| A collection changed under a parked transaction | 13 programs over 1,500 seeds; later 15 more, at 120 to 300 seeds each | No wrong answer |
| A guess taken for a mark, and needless freezing | 11 and 18 programs over 2,800 seeds; later 69 more | [An object with one holder stayed frozen](bugs/values-4-pins-between-stored-copies.md) |
| Arguments that skip their constructors | 32 programs in Java and 2 in Kotlin; later 46 more, and about 25 classes of Kotlin and Lombok | [More ways past a check, and ordinary classes that were refused](bugs/compiler-4-arguments-skip-constructors.md) |
| Values that do not read back | 206 programs; later 191 more | [Exceptions and a pattern](bugs/compiler-10-state-that-cannot-be-decoded.md) |
| Identity hashes and the JVM's flags | About 145 expressions in nine JVMs; later 294 in two | [More addresses and options](bugs/compiler-1-identity-hashes-in-replies.md) |
| Placement, caches and split runs | 12 programs over 700 seeds, and 12 with traces over 400 | [A worker's failure in reconnaissance](bugs/values-4-pins-between-stored-copies.md) |
| Corners of Java, and cached values | 44 and 29 programs | [Identity](bugs/identity-of-strings.md), [locks](bugs/record-3-locks.md) and [caches](bugs/compiler-11-cache-forgets-first-value.md) |
| The review of a deploy | 87 deploys; later about 170 in one process, and 7 on real nodes | [Names](bugs/data-2-names-change-meaning.md), [types](bugs/data-1-review-follows-types.md) and [orders](bugs/deploy-indirect-orders.md) that changed unseen |
| Lost, old and damaged log disks | 38 random rounds under load; later about 80 variants on real nodes | No lost record in those runs, but [stops](bugs/log-9-a-disk-that-disagrees.md). Reading found [losses behind damage](bugs/log-1-records-behind-damage.md) |
| Killing or stalling a cluster with a call token | Three attacks, one of them with about 130 workflows | [Uncharged work](bugs/hostile-10-jdk-calls-allocate-for-free.md), of which some is still open, and [one value in many entities](bugs/hostile-one-value-in-many-entities.md) |
| The prices of groups and of failed matches | 19 requests in Java and one in Kotlin, against the code before them, and 1,000 random programs | [Two needless aborts](bugs/hostile-10-jdk-calls-allocate-for-free.md), of which one is fixed |

The eight checks with hostile clients ran again at 7e621950: no worker died or was dismissed, and an innocent client waited 8.3 s at most, though the limit on keys leaves three of them little to show.
Attacks with a call token alone on the five example applications killed no worker either.
But 200 endless calls [cost a failover](bugs/large-allocations-pause-a-worker.md), and posts of calls with 12 MB replies or 20,000 long keys [kept others waiting](bugs/hostile-large-rehearsals.md) for 12 to 40 s on a very busy host.

## The judges would now have found them

| judge | on 0.2.0 |
| --- | --- |
| `differ --sharing`, with the rule that an entity may change what no other holds | Fails for 1 of 20 programs |
| `simulate schedule --callbacks` | Fails with the seeds 12, 21 and 28, which were the only ones tried. Two give a wrong reply, and one cannot undo |
| `simulate faults --callbacks` | Fails with the seeds 3, 17, 20 and 22 of the first 30, each with a wrong reply |
| `RandomDeploysTest` | [Fails in each of its 20 seeds](bugs/data-1-review-follows-types.md) |

The two simulations ran on be368b6a, with only what 0fbc8d91 changed under `conformance/src/main`.
