# The first fixes of 0.3.1, and their tests

Everything ran on one host of 32 cores, whose load was mostly 100 to 300. Only [the cost to the main job](../310-digests-of-writes.md) was measured on a quiet one.
Each fix has [a page](../bugs/README.md), and [the known issues](../../docs/known-issues.md) have what is open.

## The scripts of the known bugs

All 54 of rank 1 held, with and without their triggers, each on a build with its fix. They were not run together on one commit.
So did `clients-8` to `12`, `14`, `15` and `20`; `guards-2`, `3`, `6` and `7`; `outside-4` to `7`, `9` to `11` and `14`; `operator-1`, `4`, `5` and `7`; `language-1` and `3`;
`state-2` and `5`; and `fleet-4`, `edits-3`, `user-3` and `reports-6`. The control of `guards-6` could not judge, since `cluster up` failed on starved cores.
One control of `fleet-4` had calls unanswered for 90 s, which is not explained.

## Independent tests

[Their sheets, scripts and checkers](independent-tests-0.3.1.tar.gz) are kept as they were, but for their paths.

| of | finds | open |
| --- | --- | --- |
| 0.3.0: the clients and connectors, `callers` | 11 | 7, 11 |
| 0.3.0: the core, `record` | 3 | all |
| 0.3.0: the operator's tools, `tools` | 7 | 3 to 7 |
| the fixes of clients and commands, `edges` | 10 | |
| those of load, `cohorts` | 1 | |
| those of replay, with the first real rolling upgrade, `upgrade` | 1 | |
| those of the review, `reviews` | 10 | 7, 9, 10 |
| those of the log, `losses` | 2 | a part of each |
| those of backups and commands, `restores` | 6 | 3, 6 |
| those of members, `stalls` | 4 | 3 |
| the second fixes, `second` | 6 | 1, 2, 3, 6 |

Of the open ones, `restores-3`, `stalls-3`, `second-6` and the rest of `losses-1` came with a fix. The fix of `second-4` and `second-5` has had no independent test.

## The recording check

| plan | seed | code | request IDs | broken |
| --- | --- | --- | --- | --- |
| `default` | 703 | 0.3.0 | 77,389 | **P8, P11, P13, P53,** with several clusters on four cores |
| `strained`, `mayhem`, `fleeting`, and two plans of cold reads and fills | | 0.3.0 | 183,943 | none |
| `default` | 703 | 82261098 | 145,300 | **P13:** two calls waited 66 s on the cold cluster |
| `rolling` | 70411 | a0914db9 | 98,247 | none |
| `tempest` | 70512 | a0914db9 | 72,692 | none |
| `overload` | 70613 | ae1f5541 | 2,194,887 | none |
| `smoke` | 70714 | 197696d7 | 116,187 | none |
| `moves`, `destroyed`, `storm`, `beyond` | one each | around a0914db9 | | none |

By reading, the check would flag a stalled cluster's backup, which now [prints the settled position](../bugs/tools-1-backup-printed-an-open-position.md).

## Tests that are weaker or fragile

- Two tests of `LongRequestsTest` allow a single seed more than they did. Their first limits are kept as expected failures.
- `LastingFaultSimulation` is new, and excuses one healthy worker that stays out. Without that, seed 18 of `NARROW_FROM_FIRST_PORT` fails, and the cause is not known.
- `ClusterFixture.serveFor` allows a retry in its last 200 ms.
- `EmptyDiskTest.aWorkerThatStartsEarly...` fails on 5 of 20 other seeds, and on 2 before these fixes. Seed 592 of the eager races crawls at times, on 0.3.0 too.
- `TopicOnKafkaTest` and `LogElsewhereTest` each timed out once on starved cores.
- About 40 known issues have no test. Those of `fleet-2` and `fleet-5` were not seen to fail for their own reasons.
- These were not seen to fail without their fixes: the test of `operator-7`, `PositionSequencerTest`, the cells for runs in `KotlinEditsTest`, and new cases of `RunDeploysTest`, `StallDetectorTest`, `ControlLogTest` and `OutageAuditTest`.
  Asking every `--url` in `baton status`, and the retries of a first `cluster up`, have no test in the project.
