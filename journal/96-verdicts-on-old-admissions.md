# Verdicts on what 0.2.0 admitted

A reading of 0.2.0 found about 110 bugs that could be reproduced. [Each has a page](README.md#bugs). It also numbered 67 things that this journal and the documents had admitted (K1 to K67),
and listed smaller things that had no reproduction. This page gives each a verdict. **Stands** means that nothing was changed and nothing was tried again.

## The admissions

| verdict | which |
| --- | --- |
| Fixed before 0.2.0 | K9, K10, K11, K24, K25 |
| Fixed, as the bug that is named | K1, K2 (log-1, log-8); K6 (log-16); K12, K13, K14 (data-4, data-5, record-2); K15 (record-3); K19 (data-10, 11, 15); K22 (operations-11); K26 (record-1); K27, K28 (recovery-2, hostile-9); K30 (recovery-1); K31 (scheduler-5); K33 (hostile-18); K34 (hostile-17); K35 (recovery-4); K36 (recovery-3); K37 (recovery-5); K40 (log-4); K43; K45 (scheduler-6, 8); K47; K60 (hostile-12); K65 (data-16) |
| Fixed in part. The bug's page says what is left | K3, K7 (log-10, 11, 12); K5 (log-17, 18); K21 (data-13); K29 (hostile-2, 8, 10); K32 (hostile-5, 13); K38 (log-13); K39 (log-14); K41 (log-15); [K42](bugs/k42-log-disks-fill.md); K51 (recovery-5); K61 (hostile-16); K62 (hostile-15) |
| Not reproduced | [K50 and K52](bugs/K50-K52-K48-silences-and-one-hash.md) |

| the rest | verdict |
| --- | --- |
| K4: `--trust-disk`, or your own Kafka, on an old disk | Not tolerated, as [documented](../docs/guarantees.md#what-is-not-tolerated). Workers that kept their disks now refuse a log that has gone back. |
| K8: a disk that returns an older version of one block | Stands. Never tested. |
| K16, K17: the last digit of `Math.pow`, and `==` on the JDK's objects | Not a bug where Java leaves the answer open. For [new strings](bugs/identity-of-strings.md) it does not, and that is fixed in part. |
| K18: the JSON number `-0.0` arrives as `0.0` | Stands. The string `"-0.0"` now keeps its sign. |
| K20: where a `StackOverflowError` strikes depends on the JIT | Stands. The one known way to get one was hostile-3. |
| K23, K64, K66, K67 | Not bugs. They are the documented behaviour of `Entities.named`, guessed IDs, a purge and a restore. A restore no longer uses positions again. |
| K44: heavy loss of packets, a slightly slow path, a slow host | Stands. It costs only time. |
| K46: a restart with more state than memory; K49: a method of 39 KB | Cannot tell. Neither was tried again. |
| K48: keys with one hash go to one worker | [Stands](bugs/K50-K52-K48-silences-and-one-hash.md). |
| K53, K54, K59: single stalls whose causes were never found | Cannot tell. |
| K55 to K57: waits under overload, the audit's time, large retries | Stand, but for [the longest waits](bugs/overload-long-waits.md). |
| K58: a log node's memory was not seen to level off | Stands. No run was long enough to tell. |
| K63: with `--open`, a page that changes its `User-Agent` can read a reply | Stands, as [documented](../docs/running.md). Use tokens. |

## The smaller things

| what | verdict |
| --- | --- |
| A leader's retries pad a log that has gone back | Fixed. An append below a known end stops the worker. |
| `baton log` takes no lock on its folder | Fixed. |
| A message told the operator to empty a folder that may hold the log | Fixed. |
| A topic's settings are checked only as a worker starts | [Fixed](bugs/topic-settings-change.md). |
| A Kafka of your own elects its last known leader, even on a wiped disk | Not tolerated. [The advice](../docs/recovery.md#when-a-log-node-restarts) is now to start that broker only once every partition has a leader, and workers refuse a log that has gone back. |
| A log node that got SIGTERM ended with a `NullPointerException` | `RunningKafka.leadingController` now allows for a Kafka that has stopped (`RunningKafkaTest`). |
| A log node takes any folder in its own for a replica | Fixed (operations-4). |
| Opening a store with large records on many cores may fill the heap | [Fixed](bugs/large-records-at-a-start.md). |
| A few survivors may fill their heaps with the replay of a large cluster | Fixed (recovery-1). |
| A feed's mark names no cluster; `restore --log` takes a URL for a folder | Fixed (operations-8), and refused. |
| Each deploy reviews every earlier version, so after a few thousand none would end within its minute | [Fixed](bugs/deploy-long-reviews.md): a review takes as long as it needs. |
| A replay can differ with a very small `valueBytes` | Fixed (scheduler-3). |
| Under G1 with a small heap, a deep fiber cannot park | Not a bug of workers, which use other collectors. |
| The text of a `LimitExceeded` depends on placement; two arguments are moved though their sender sees them | [Fixed](bugs/values-smaller-things.md). Each has a case that fails on 0.2.0. |
| An entity that passes its map's entries and then stores them; Lombok's lazy hash; a `Locale` that reads back as another | Fixed. |
| `assert`; `updateAndGet` on a `BigDecimal`; `tryLock` under a read lock; a key twice in a call's JSON | Fixed. |
| `reversed().replaceAll`, a `Stack`'s `subList`, `Arrays.asList(...).removeIf` | Fixed, but for the order in a `subList` of a reversed list, which Java leaves open. |
| The plain testkit's pending effects, and its undo of a stored view | Fixed, for Guava's filtered map too. A `subList` that the aborted request made invalid is [a known issue](../docs/known-issues.md). |
| A default zone; `==` and `compareAndSet` on large boxes | Not bugs: Java leaves them open. Workers and both testkits use UTC. |

## Limits and tests that the reading also questioned

| what | verdict |
| --- | --- |
| A key has at most 1,024 characters, all work counts as turns, and a long chain lowers the depth | Stand, as [documented](../docs/programming-model.md#limits). Each ends in a final abort. |
| Some legal Java is refused, such as a very large method, or aborts | Stands, as [documented](../docs/java-corners.md). |
| The contract names three things that Java leaves open, and [the full list](../docs/java-corners.md#what-java-leaves-unspecified) has more | Stands. The contract was not widened to match. |
| A batch is smaller on a very small heap, and a receiver's body of over 256 KB is no answer | Stand, as documented. |
| [Some reads of a hot object lengthen its huddle](70-reads.md) | Stands. It costs only time. |
| Three loosened tests | `FeedAndBackupTest` waits for two bases again. `EvictionTest` has its 3 s and late appends again, [but for one case](bugs/claim-gives-up-too-soon.md). |
| `EvictionTest` holds only for its seed, seed 3940 no longer needs its fix, and CI runs 20 random programs where it ran 30 | Stand. |
| What had never been run, such as the container files, or a Kafka of your own under faults | Stands, but for [the fault scenarios](results/fault-scenarios/README.md). |
