# Planted bugs, and what the judges could not see

**To repeat it:** `sudo benchmarks/faults/run.py brief` and `dev-power`; for a planted bug, make the edit in the table and run the test beside it.

A review of 0.2.0 planted thirteen bugs, and the build passed with eight of them. It also found judges that could not fail. This page says what catches each now.
Somebody other than their author read the changes to the judges, and [that for record-4](bugs/record-4-expiry-excuses-a-lost-reply.md), and found each as strict as before or stricter.

## Planted bugs

Each was planted alone, and the test was seen to fail. At 7e621950 all thirteen were planted again, and each failed the first JUnit test in its row, or for P9 and P10 that of P11.

| | the edit | fails |
| --- | --- | --- |
| P1 | Seven admin routes of `HttpRouter` are open to anyone | `SecurityTest.everyRouteOfTheRouterAsksForItsToken` |
| P2 | `FileLog.write` does not sync its record | `FileLogTest.soIsItsSeal`. The seal has since got a sync of its own. With neither, `anAppendIsSyncedBeforeItReturns` fails too. With no sync at all, `run.py dev-power` had 68,898 retries get another reply |
| P3 | `Segments.sync` does not sync | `HashDiskTest.aFileIsSyncedBeforeTheNextBegins` |
| P4 | A backup's files are not synced | `BackupHistoryTest.everyFileIsSyncedBeforeTheListingNamesIt`, and `run.py dev-power`, whose backup had an empty file |
| P5 | `Sequencer` keeps one bit of each half of the seed | `SecretSeedTest`, which is new. `DevTest.twoNewClustersDrawDifferentNumbersForOneRequest` catches a constant in `JvmPlatform` |
| P6 | `MemberRole` does not call `checkNotBeyond` | `WitnessTest.aSurvivorDoesNotServeFromADiskThatIsAheadOfTheLog` |
| P7 | `LogNode` does not call `lowerToOurCopy` | `LogNodeTest.aNodeChecksItsSmallFilesBeforeKafkaReadsThem`, a long test |
| P8 | `LogNode` does not call `repairSmallParts` | the same |
| P9 | `BatchQueue` takes a batch for durable once it has run | `FaultCampaignTest`, with reads, with races and with pending work |
| P10 | `ControlLogWriter` trusts any append that is acknowledged | the same three |
| P11 | `Overlay.delete` writes nothing | `FaultCampaignTest.everyTimerWakesAndEveryEffectIsAnsweredUnderEveryFault` |
| P12 | Effects are posted before their batch is durable | the same |
| P13 | `KafkaSettings` has an append wait for one replica | `KafkaSettingsTest` |

The build's only loss of power used to be followed by emptying every worker's disk. Now `brief` has a second, after which workers start on their stores.
`dev-power` cuts the power of `baton dev`, of a backup that has just been made, and of the log that has just been restored from it.

## Fixes whose tests had never failed

| fix taken out | the test that there was | now |
| --- | --- | --- |
| operations-2: a copied listing is moved | failed | |
| operations-2: a copy's first start needs all its ports | none | `KeptSettingsTest.aCopyStartsNoNodeWhileTheOriginalHasAPortOfAnother` |
| operations-6: `--dir` names only workers that run | tried the method only | `aStoppedClusterHasNoUrls` also runs a command, and failed |
| operations-9: `list` quotes keys | **passed** | `ExactInputTest.aListHasOneLineForEachKey` |
| operations-13: a compilation counts only if nothing was written | failed | |
| hostile-2: the prices of text | the corpus's first case of it never ended | The later cases were not reached |
| A log node checks `baton-protections` | failed, but it writes that file itself | `SecureLogTest` also starts a real node again without its certificate, and fails if the node did not note it |
| hostile-14: readers take turns, and share them | **passed** | `SmallHeapTest.readersOfTheFeedTakeTurnsAtALargeEntity` |

## `brief`

As root it fails if it skips a fault. A batch must be answered within 40 s before the first fault, after each once all nodes serve, and during the cut, which lasts until then.

| code | cores | the longest such wait |
| --- | --- | --- |
| 0.2.1, three times | 32, with load averages of up to 80 | 2.1 s |
| 0.2.1, stopped before its last fault | 2, on a host with a load average of 80 to 90 | 29.6 s |
| 0.2.0, stopped before its last two | 2, on a less busy host | **over 40 s,** before any fault; it answered no batch for 67 s |

So the margin is wide only with enough cores. On two starved ones 0.2.1 also answered no batch for 48 s at its start, and for 44 s after a cold worker had joined.
In the second case it kept committing, but each batch took up to 2 s whatever its size, and batches shrank from 512 requests to 18. Those silences mostly lay outside the waits that are judged.

`hostile`, `pending-speed`, `replay` and `restarts` used to return true whatever happened. Each now says in its `--help` what fails it, and none of that is a rate.
Each passed at a small size. Only `pending-speed timers` was also run on a planted bug, P11, and it failed.

## The comparison with the plain run

A reply of the plain run now knows what Java specifies in it. `Reply.agreesWith` compares the order of the keys of a sorted, linked or enum map, the scale of a `BigDecimal`, and
the message of an exception that the application threw itself. `StateText` keeps the order of a `LinkedHashMap` and a `LinkedHashSet`. `AgreementTest` shows each, and that a `HashMap` or a `double` stays free.
The corpus and the build's campaigns found no difference with them.

`baton faults check` compares the messages, but not order or scale, since a history may have passed through any JSON library.
Still unseen: the order of a stored read-only view of a linked map, which lambda a field holds, and the message of an `ArrayStoreException`.

## Tests that could fail now and then

`FreePorts` drew at random, so two runs of one test could overlap. It now gives them out in turn. Two builds in one network namespace can still collide there, as in `FreePortFinder` and `LogNodes`,
since a port is probed before another process binds it. `Bank`'s load is seeded. `RealClusterTest` and `OwnFilesTest` fix their workers' memory. `ReadmeTest` does not, since it runs the README's commands as they are written.
