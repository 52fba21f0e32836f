# The simulators' seeds for 0.4.0

```sh
bin/baton simulate faults FLAGS --seed N --trace
bin/baton simulate schedule FLAGS --seed N
mvn -pl verification/simulator -am test -Dtest=SpoolSimulationTest -Dbaton.first-seed=N -Dbaton.seeds=1
```

The target was 100,000 seeds each of `faults` and `schedule`. **`faults` missed it by 80,174.** No seed showed a wrong answer, a loss or a hang.

| simulator | seeds | on the frozen commit | failed |
| --- | --- | --- | --- |
| `faults` | 19,826 | 6,509 | 2, by recovering too slowly. One is fixed |
| `schedule` | 131,055 | 7,270 | 0 |
| the spools' own | 22,760 | 1,964 | 0 |

The campaigns had only the idle time of a busy host, which was two to six cores for about 80 minutes. A seed of `faults` takes about 0.6 s of a core, and one of `schedule` 0.1 s. So 100,000 of `faults` need about 17 core-hours. Its profile is flat: encoding messages leads, with 14%.

## The campaigns

A small driver called the commands' own classes in long-lived JVMs, with the parallel collector. It drew one set of flags for each seed. It leaves out one check of `faults --indexes`, that few seeds of a campaign need a larger budget.

| commit | is | seeds |
| --- | --- | --- |
| 3e497c38 | the first to be called 0.4.0 | `faults` 10,000,000 to 10,005,470; `faults` 11,000,000 to 11,002,245; `faults` 12,000,000 to 12,002,107; `schedule` 10,000,000 to 10,061,433; `schedule` 11,000,000 to 11,062,350; spools 10,000,000 to 10,020,795 |
| adf6330c, before its rebase | the fix of the first failure | `faults` 13,000,000 to 13,003,491 |
| 4f3988b5 | the frozen product. Under `engine.scheduler` it differs from the first by one comment | `faults` 20,000,000 to 20,003,157; `faults` 21,000,000 to 21,003,355; `schedule` and spools 20,000,000 to 20,009,234 |

| flags | 3e497c38 | adf6330c | 4f3988b5 |
| --- | --- | --- | --- |
| `faults` | 1,173 | 355 | 732 |
| `faults --callbacks` | 425 | 107 | 264 |
| `faults --cuts` | 853 | 219 | 498 |
| `faults --cuts --pending` | 818 | 209 | 518 |
| `faults --indexes` | 402 | 120 | 286 |
| `faults --lasting` | 614, **1 failed** | 917 | 219 |
| `faults --layers` | 760 | 205 | 982 |
| `faults --layers --pending` | 850 | 217 | 521 |
| `faults --pending` | 752 | 223 | 450 |
| `faults --races --eager` | 1,180 | 343 | 728, **1 failed** |
| `faults --races --eager --cuts` | 418 | 110 | 274 |
| `faults --reads` | 405 | 128 | 237 |
| `faults --runs` | 786 | 228 | 513 |
| `faults --sizes` | 389 | 111 | 287 |
| `schedule` | 17,276 |  | 1,000 |
| `schedule --aimed` | 5,781 |  | 342 |
| `schedule --callbacks` | 11,287 |  | 681 |
| `schedule --indexes` | 5,776 |  | 331 |
| `schedule --patterns` | 11,377 |  | 648 |
| `schedule --pending` | 11,229 |  | 685 |
| `schedule --races` | 17,368 |  | 1,013 |
| `schedule --reads` | 5,571 |  | 353 |
| `schedule --receipts` | 11,589 |  | 741 |
| `schedule --runs` | 11,533 |  | 636 |
| `schedule --sizes` | 5,752 |  | 341 |
| `schedule --steady` | 3,567 |  | 161 |
| `schedule --storm` | 5,679 |  | 338 |
| spools | 20,796 |  | 1,964 |

A first campaign of the spools had a heap of 700 MB, in which 16 of 3,079 seeds ran out of memory on their large manifests. It is not counted. The same seeds passed in 2.5 GB.

## The failures

**`faults --lasting --seed 10005185` is fixed.** [A leader with bad links was taken back at once](../bugs/leader-with-bad-links-was-taken-back.md).

**`faults --races --eager --seed 21001945` is open,** and so is `faults --races --eager --cuts --workers 5 --seed 1442`, which was known before. Both must answer everything within 45 s of the last fault.

| seconds from the last fault to the last answer | 21001945 | 1442 |
| --- | --- | --- |
| as drawn, in a copy of the simulator that waits longer | 72 | 56 |
| with the product's `minRoomBytes` | 1 | 12 |

Both draw `cacheBytes=32`, and `--eager` takes away the floor under a host's room, which no operator can do. A host then has room for no object, so only its oldest request may fetch, and no cohort can.
The clients retry meanwhile, until about nine of ten requests that end are duplicates.

Seed 1442 also has a circular wait, which real clusters can meet if their snapshots fall behind:

1. An overdue request keeps its position while it waits for an object that another request has pinned.
2. The snapshot waits for that position.
3. The leader gives the other request no position, since `maxUnsnapshotted` requests are in no snapshot. That is 32 in this seed, and two million by default.

The lease ends it after 0.5 s, and doubles each time. That happened 53 times, and the leader gave no positions for 36 s in all.

| tried on 1442 | result |
| --- | --- |
| A duplicate whose record has come stops waiting for its other objects | It still failed, with 26 questions open where there had been 62. Not kept |
| The default `maxUnsnapshotted` | It passed, but the whole seed took 58 s, against 21 with the floor |

A cure for the circular wait would give a few positions while a cut is awaited, which weakens the bound on a replay. We did not build that so close to the release, and did not change the test.
