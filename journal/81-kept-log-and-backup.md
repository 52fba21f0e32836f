# A log and a backup that every later version must read

**To repeat it:** `mvn -pl cli -am test -Dtest=CompatibilityTest`.

## The problem

The log's format went from 4 to 14 between 0.1 and 0.2.0, and each step made the logs before it unreadable. Some tests pin the bytes of single records, and
`FrozenAbiTest` pins names, but none started from data that another build had written. An upgrade needs that: old compiled code must replay old input to the same digests.

## What is kept

`CompatibilityData` runs `baton dev` three times on one folder, and kills it each time. The first run writes a base. The second deploys an added field and writes deltas.
The third takes no snapshots, so its input must be replayed. A backup is then made of that log. `CompatibilityTest` starts from each, sends all 45 calls again and compares their replies, checks
the state against values that were worked out by hand, and waits for a timer and an effect. Both cases together took 6 s on four cores.

```sh
mvn -pl cli -am test -Dtest=CompatibilityTest
mvn -pl cli -am test -Dtest=CompatibilityData -Dbaton.compatibility.write=true    # once for each release
```

| question | choice | why |
| --- | --- | --- |
| Kafka's files, or the log of `baton dev`? | `baton dev` | The records are the same, and Kafka's files are Kafka's to keep readable. So nothing that is kept was written by several workers, and a worker's store, which is only a cache, is not kept. |
| How does a timer stay pending, and yet fire in the test? | It was due in 2001, and its wake aborts until the test opens a gate | A due time shortly after the files were made would never come on a machine whose clock is earlier. |
| How do struck calls get into the log of one worker? | Eight conflicting calls are sent together, and four of them loop three million times | The writer refuses to keep a log with no strike. |

We hoped for tens of kilobytes. The log has 112 KB and the backup 102 KB, since each holds two compiled jars of 46 KB.

## Can it fail?

With `Replay` changed to run struck calls too, both cases failed, and the worker stopped on a different digest. A log that 6c2e9c7 wrote is refused with
"The log has format 4, which this version of Baton cannot read."

## What 0.4.0 adds

Its files also hold the application `Wing`, whose third deploy comes just before the input that must be replayed. The writer asserts that they have a base with two layers, a backup of those layers, a keyed partitioner, a receiver that a command set, objects that still await their migration, and spools that the killed workers left open.
The test also finds a run that waits in old code, a consumer's offset, and a caller whose request is replayed. They take 5.2 MB, of which three compiled jars in five copies are most.

Left out are a webhook, since the log would name a file of the writer's host, and traces, which are not logged. No manifest is known to lie only in a spool. A bucket's files are kept with `LayeredStateTest`.
