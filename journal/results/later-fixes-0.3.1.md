# The later fixes of 0.3.1, and their tests

This follows [the first fixes](fixes-0.3.1.md), from 92917dc6 on. All but the cost ran on one host of 32 cores, whose load was mostly 50 to 200.
Each fix has [a page](../bugs/README.md), and [the known issues](../../docs/known-issues.md) have what is open.

## The scripts of the known bugs

Every script that was left has held once, with and without its trigger, on a build with its fix, **but for `check-6`**, which is open. They were not run together on one commit, and those of rank 1 were not run again.
`scheduler-2` held five times in a row on eight cores, just before 0abc65b7. `benchmarks/storm.py` passed its one run, with 1,688,582 continuations in flight at the kill.

Some hold by a refusal or a message:

| script | how |
| --- | --- |
| `operator-6` | The purge names the old topic, and still exits 0 |
| `reports-8` | The job says which token it needs |
| `user-2`, `edits-4`, `language-5` | The deploy is refused |
| `stress-5` | The call aborts |
| `callers-11` | The wait says `deleted`, without the result |
| `operator-8` | 232 s against a bound of 229 s, within the script's allowance for a trim |

## Independent tests

[Their sheets, scripts and checkers](independent-tests-0.3.1.tar.gz) are kept as they were, but for their paths. The first three took about an hour each, and the others about half of one.

| of | finds | open |
| --- | --- | --- |
| 92917dc6: the core, `ledger` | 1 | |
| 92917dc6: applications and clients, `apps` | 10 | 1; and 4, where Java leaves `==` open, and only the manual changed |
| 92917dc6: the operator's procedures, `runbook` | 2 | |
| the fixes of purges, effects, commands and splits, `sweeps` | 7 | |
| those of deploys, `redeploy` | 9 | 5, 6; parts of 3, 7, 8 and 9 |
| those of clients and access, `wire` | 7 | 6; parts of 1 and 3 |
| those of the log, `outage` | 1 | |
| those of memory, `heaps` | 5 | 1, 5 |
| those of the scheduler, `trains` | 1 | |
| those of a request's limits, `meters` | 5 | 3, 5; part of 4 |
| those of the console, `tabs` | 4 | 4; 3 is now an upgrade step |
| the fixes of those finds, `third` | 4 in its first twenty minutes | 3; part of 2 |

Of the open ones, `redeploy-3`, `5`, `6`, `7` and `9`, `wire-1` and `6`, and `heaps-1` and `5` came with a fix. The fix of `meters-2` made `meters-5` worse.
The fix of `heaps-2` refuses a call that an existing test needs, so that test is now an expected failure, `heaps-6`.
The fixes of `heaps`, `trains`, `meters`, `tabs`, `third` and `wire-7` have had no independent test. Nor has the ping of the leader by a member whose parent is late.

A real rolling upgrade from 85bf2f17, back, forward and raised, had 37 faults and 596,009 replies, and no violation.
`runbook` did not reach resizing, lists or purges.

## The recording check

| plan | seed | code | broken |
| --- | --- | --- | --- |
| eight plans of `ledger`, with failed syncs, TLS, hubs and stock Kafka | 1 to 8 | 92917dc6 | No reply differed. **P43 and P90** once, with TLS on starved cores; **P84** once (`operator-10`); P8 and P62 once, by its own harness |
| `cold` | 70815 | around 0449a771 | **P13:** calls waited 37 to 68 s |
| `tempest`, `instant`, `provider`, `storm` | 80101, 80102, 80104, 80105 | bcf79c3d | none |
| `unwitnessed` | 80103 | bcf79c3d | **P182.** Nothing was served. The check looks for the words "holds snapshot", and the empty worker said "awaiting workers". Neither was changed |
| `smoke` | 80106 | d72032ab | none |

The five of bcf79c3d were first started on a build that did not compile, and could not judge.

## Cost

The main job was timed in turn with 85bf2f17, by the first command of [the page on performance](../../docs/performance.md). Every audit passed. Other tenants took a tenth of the host during the first pair.

| | sold a second | CPU a sale, in µs |
| --- | --- | --- |
| 0.3.0 | 239,026; 333,050; 347,860 | 83.3; 66.8; 64.4 |
| bcf79c3d | 260,405; 304,984; 349,103 | 85.6; 76.0; 68.4 |

The medians are 8% fewer sales and 14% more CPU, and the ranges overlap. Only the synced note was timed alone: it moved p99 from 41.7 to 42.2 ms at 20,000 requests a second.

## Formats

| first written by | what |
| --- | --- |
| 7a270558 | the file `acknowledged` in a worker's store |
| c0d04f3a | a store's files of over 64 MB |
| 2d16c3d0 | `Message.EffectWaits`, at cluster version 16 |
| 1d365f52 | the largest worker in the control log, at cluster version 16 |
| b7a2946a to bede217e; ffb6a96b | hints in `AsyncControl`; in `LoadPoller.Answer`. 0.3.0 ignores them |
| 570cdfbb, 3f8438bf | flags of a logged call, and the detail `lost`, under compiler version 2 |
| e0ca98c0, e253b7e1, 76bf1e4a, 4d4065c3, a5176ee1 | resources and a dictionary's sort in jars of compiler version 2 |

## Tests that are weaker or fragile

- `DiskAudit` and `ReplayAudit` ignore the internal call in a record, even on a disk that was never compacted.
- The test of a wait for a run accepts `deleted`. Four tests of the simulator set `coldStartMillis=0`, and `GapRecoveryTest` empties its disks.
- `AdminClientTest` and `RecordIdentityTest` compare less of two messages. `LongRequestsTest` still allows a writer three long reads.
- Seed 592 of the eager races still crawls, and the walks of `LongRequestsTest` come within 2% of their limit. `OutdatedCodeTest` timed out once on crowded cores.
- No test in CI covers the guard of the heap, the lease of permits, or the order of a purge's steps. Theirs are in `verification/known-issues`.
- About half of the known issues have no test.
- Not seen to fail without their fixes: several new tests of the log, the clients and the seat map, some cells of `KotlinEditsTest`, and most new cases of `WebhookExchangesTest`.

## Not attempted

`check-6`, two lost log disks beside a whole one, orders that no code shows, an entity that cannot be encoded, and Kotlin's unsigned numbers.
Nor were 1,000 workers, the campaigns of 20,000 and 100,000 seeds, the quiet ten minutes on 30 workers, or `baton faults check` with an index and timers.
Of the scheduler's invariants, those of `HostEncoder` and `LookAhead` are still not asserted. About half of the manual's contradictions are left.
