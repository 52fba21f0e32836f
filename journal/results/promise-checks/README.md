# Checks of the promises

Each run started a real cluster, with a process, a network namespace and a disk for each node, and recorded what clients sent and got back while
nodes failed. The record was then judged against [the numbered promises](../../../benchmarks/faults/promises.md). The checker was written from the documents alone, and is
not part of this repository. Whoever ran it wrote none of the fixes, and changed no plan or limit.

The runs since 0.2.1 are listed in the journal, on pages [156](../../156-checking-the-promises-again.md), [222](../../222-checking-both-schedulers.md) and [223](../../223-a-storm-that-took-every-copy.md), which also tells of one change to the storms. Page [274](../../274-checking-the-async-scheduler.md) has the first under the async scheduler alone, and [304](../../304-checking-the-release.md) those of 0.3.0. Every earlier run is listed here. A seed fixes the choices, but not the timing. Paths in the output are shortened, and a file's last lines count the promises that its plan does not check.
No two runs shared a core, but other work kept the host's 32 cores busy, so no time here is a figure. The load is the host's average at a run's start and end.

## The final code of 0.2.1

The final code is 3524d4c3. It differs from c95f1e21 in two changes to the review of a deploy's hash codes, and in that a shed post is let go once its client hangs up.

| commit | plan | seed | cores | load | request IDs | broken promises |
| --- | --- | --- | --- | --- | --- | --- |
| c95f1e21 | [default](default-4101.txt) | 4101 | 7 | 27, 143 | 185,968 | **P8, P50, P61, P62** |
| c95f1e21 | [lonely](lonely-4102.txt) | 4102 | 3 | 27, 135 | 11,136 | none |
| c95f1e21 | [minority](minority-4103.txt) | 4103 | 3 | 27, 132 | 2,349 | none |
| c95f1e21 | [storm](storm-4104.txt) | 4104 | 3 | 27, 166 | 20,275 | none |
| c95f1e21 | [wipe](wipe-4106.txt) | 4106 | 3 | 135, 131 | 2,003 | none |
| c95f1e21 | [logs](logs-4105.txt) | 4105 | 3 | 132, 175 | 54,264 | none |
| c95f1e21 | [beyond](beyond-4107.txt) | 4107 | 3 | 131, 179 | 4,692 | none |
| c95f1e21 | [table](table-4109.txt) | 4109 | 3 | 179, 150 | 90,731 | none |
| c95f1e21 | [unwiped](unwiped-4108.txt) | 4108 | 3 | 175, 165 | 6,591 | none |
| c95f1e21 | [expiry](expiry-4111.txt) | 4111 | 3 | 166, 142 | 44,884 | none |
| c95f1e21 | [ballast](ballast-4112.txt) | 4112 | 3 | 165, 137 | 72,076 | **P8, P50, P61, P62** |
| c95f1e21 | [overload](overload-4110.txt) | 4110 | 7 | 142, 137 | 888,110 | **P13** |
| c95f1e21 | [zones](zones-4113.txt) | 4113 | 3 | 150, 98 | 10,871 | none |
| c95f1e21 | [busy](busy-4115.txt) | 4115 | 2 | 142, 107 | 2,868 | none |
| c95f1e21 | [smoke](smoke-4114.txt) | 4114 | 7 | 137, 111 | 99,230 | none |
| 3524d4c3 | [default](default-4129.txt) | 4129 | 7 | 111, 109 | 401,646 | none |
| 3524d4c3 | [ballast](ballast-4128.txt) | 4128 | 7 | 109, 106 | 177,708 | none |
| 3524d4c3 | [overload](overload-4130.txt) | 4130 | 7 | 106, 88 | 2,607,024 | none |
| 3524d4c3 | [wide](wide-4116.txt) | 4116 | 7 | 88, 86 | 89,083 | none |
| 3524d4c3 | [lonely](lonely-4120.txt) | 4120 | 3 | 89, 81 | 11,960 | none |
| 3524d4c3 | [wipe](wipe-4121.txt) | 4121 | 3 | 86, 79 | 3,045 | none |
| 3524d4c3 | [minority](minority-4118.txt) | 4118 | 3 | 81, 51 | 4,800 | none |
| 3524d4c3 | [beyond](beyond-4119.txt) | 4119 | 3 | 79, 39 | 7,681 | none |
| 3524d4c3 | [lonely](lonely-4125.txt) | 4125 | 3 | 97, 51 | 10,736 | none |
| 3524d4c3 | [wipe](wipe-4126.txt) | 4126 | 4 | 97, 71 | 3,480 | none |
| 3524d4c3 | [minority](minority-4141.txt) | 4141 | 4 | 19, 32 | 5,928 | none |
| 3524d4c3 | [logs](logs-4143.txt) | 4143 | 6 | 19, 24 | 93,265 | none |
| 3524d4c3 | [beyond](beyond-4142.txt) | 4142 | 4 | 19, 26 | 10,349 | none |
| 3524d4c3 | [logs](logs-4144.txt) | 4144 | 6 | 19, 26 | 96,363 | none |

No run showed lost data or a wrong answer. Three runs broke a limit on time. All runs with the seeds 4101 to 4115 shared their cores with the 100,000 simulated seeds, which took about nine of the host's cores, for all or part of their time.

- **P8, P50, P61 and P62** broke together, by one silence in each of two runs. After every node had lost power, and two their disks, nothing was answered for over the 60 s that are allowed.
  Nothing hung: each step of the start was slow, and the workers served after 53 and 55 s. So on too few processors this promise does not hold.
- **P13** (seed 4110) is [open](../../bugs/overload-long-waits.md). On the cold cluster a walk waited 43 s, where 30 are allowed.
- Those three plans were then run once more, with new seeds, on seven cores that nothing else used. The same silences lasted 35 s (`default`, as in earlier runs) and 17 s (`ballast`), and the slowest walk waited 18 s.

All sixteen plans ran on one of the two commits, and `controls` did not. On these two, `lonely`, `minority`, `wipe`, `beyond` and `logs` had three seeds each. The runs with the seeds 4141 to 4144 were started by an author of one of the fixes.

## Shortly before it

| commit | plan | seed | cores | load | request IDs | broken promises |
| --- | --- | --- | --- | --- | --- | --- |
| 7e621950 | [ballast](ballast-4001.txt) | 4001 | 7 | 4, 33 | 162,182 | none |
| 7e621950 | [wide](wide-4002.txt) | 4002 | 7 | 33, 70 | 86,640 | **P13** |
| 7e621950 | [smoke](smoke-4003.txt) | 4003 | 3 | 70, 64 | 151,096 | **P13** |
| 7e621950 | [controls](controls-4004.txt) | 4004 | 4 | 63, 64 | 148,174 | **[P13](controls-4004-judged.txt)**; the judge found 26 of 27 planted errors |
| 7e621950 | [smoke](smoke-4005.txt) | 4005 | 7 | 43, 47 | 116,367 | none |
| be368b6a (0.2.0) | [smoke](smoke-4006.txt) | 4006 | 4 | 47, 37 | 128,610 | none |
| da596fa0 | [storm](storm-4007.txt) | 4007 | 3 | 37, 73 | 67,134 | none |
| da596fa0 | [table](table-4008.txt) | 4008 | 4 | 37, 66 | 175,063 | none |
| da596fa0 | [zones](zones-4009.txt) | 4009 | 3 | 66, 56 | 13,199 | none |
| 8882e3b4 | [lonely](lonely-4010.txt) | 4010 | 3 | 56, 60 | 7,919 | none |
| 8882e3b4 | [wipe](wipe-4011.txt) | 4011 | 3 | 56, 60 | 2,364 | none |
| 8882e3b4 | [smoke](smoke-4012.txt) | 4012 | 4 | 60, 51 | 127,275 | **P13** |
| 8882e3b4 | [beyond](beyond-4013.txt) | 4013 | 3 | 60, 53 | 10,627 | none |
| 8882e3b4 | [minority](minority-4014.txt) | 4014 | 3 | 53, 64 | 3,472 | none |
| be368b6a (0.2.0) | [smoke](smoke-4015.txt) | 4015 | 4 | 51, 60 | 141,449 | **P11** |
| 8882e3b4 | [logs](logs-4016.txt) | 4016 | 3 | 64, 59 | 62,788 | none |
| 1df9285e | [lonely](lonely-4017.txt) | 4017 | 3 | 59, 54 | 9,958 | none |
| 1df9285e | [wipe](wipe-4018.txt) | 4018 | 3 | 54, 62 | 1,937 | none |
| 1df9285e | [beyond](beyond-4019.txt) | 4019 | 3 | 62, 71 | 8,383 | none |
| 1df9285e | [minority](minority-4020.txt) | 4020 | 3 | 71, 35 | 4,008 | none |

No run showed lost data or a wrong answer.

- **P13** is [open](../../bugs/overload-long-waits.md), and breaks where processors are short. It allows a walk 30 s. In `wide` one waited 37 s on a cold cluster of twelve nodes.
  In `smoke`, which `controls` also runs, one waited 38 to 53 s under overload on three or four cores, and 13 s on seven.
- **On four cores that is worse than in 0.2.0,** whose walks waited 27 and 29 s. In that spell 0.2.1 turned away 1.9 million calls, which the clients sent again after 0.2 s, and 0.2.0 at most 41,000.
  But 0.2.0 answered no client for 4.2 and 5.4 s, where **P11** allows 5, and 0.2.1 for at most 1.7 s. These are two runs of each, and the host's load varied.
  b32b9745 then put off such refusals. `smoke` was not run on four cores after it.
- The planted error that the judge missed changed nothing. It turns a batch's answers into "retry", and met a batch whose 1,500 answers were all "retry" already.

[The earlier runs](earlier.md) have a page of their own.

## The plans

| plan | faults |
| --- | --- |
| `default` | overload, the faults behind known bugs, two storms, a deploy, backups and a restore |
| `storm` | random faults that overlap, a deploy, a backup and a restore |
| `wipe`, `lonely` | one log node loses its disk, and the other nodes are killed; in `lonely` it had been the only in-sync replica |
| `minority` | the feed, a list, an export and a backup on the small side of a split |
| `beyond` | two log nodes come back old or empty at once |
| `logs` | quick splits of the log nodes, and a restart of one while another is down |
| `table` | the rows of the table in [guarantees](../../../docs/guarantees.md), one after another |
| `ballast` | cuts, kills and a power loss with 300 MB of state |
| `zones` | whole zones are lost, with mutual TLS |
| `expiry` | IDs expire and the log is trimmed during faults |
| `wide` | cuts, kills and the loss of every worker's disk, with nine workers |
| `busy` | power losses with wipes, on two cores that other processes also want |
| `unwiped` | those of `lonely`, but the node keeps its disk |
| `smoke` | a little of everything |
| `controls` | those of `smoke`. Then 27 errors are planted in the record, one at a time, for the judge to find |
| `rolling` | each node is restarted by SIGTERM and its probes, and then a storm, with HTTP/2 and a backup that follows |
| `destroyed` | every node loses power, and every log disk with an acknowledged record comes back old or empty |
| `synced` | the same, but the workers' disks are synced first |
| `overload` | none |

## The promises that no plan checks

The checker has no plan for these fifteen. CI runs the tests that are named here, and the last column says what those leave out.

| promise | tests | not covered |
| --- | --- | --- |
| P14, rate | None, since tests do not assert speed. [Performance](../../../docs/performance.md) has the measurements | The rate on 128 workers was not measured again after 0.2.0 |
| P20, compile errors | `ChecksTest` (the marked lines are refused, and no others), `DocumentationTest` (the document's examples), and the aborts of the corpus in `DifferentialTest` | |
| P21, any Java | `DifferentialTest`: the corpus and 21 random programs give the plain run's reply and state after each request. `StorableStateTest` | Which lambda a field holds shows only when it is called |
| P22, values | The corpus's `sharing` cases, and 20 random programs that share against the rules, in `DifferentialTest` | |
| P23, libraries | `LibrariesTest`, `NewProjectTest.aKotlinProjectBuildsAsItIs`, `DevTest.aLineIsWrittenOnceWithItsRequestIdAndNotForARetryOrAReplay` | |
| P24, testkit | `DifferentialTest` holds the compiled testkit against the plain one, and `FaultCampaignTest` and `RealClusterTest` hold a cluster against it. `TestServerTest`. `run.py dev-power` judges `baton dev` through losses of power | |
| P33, JSON | `CatalogueTest` (values come back as they were sent, and the refusals), `ContractTest.sizesAreBoundedExactly` | |
| P34, slow clients | `HostileClientsTest`: silent connections, unread replies and a flood of handshakes, each beside a client that must be served. `HttpConnectionTest.slowClientsAreDropped` | They use the real server before a fake worker |
| P35, Java client | `BatonClientTest.everySetbackIsRetriedUnderTheSameId` and `aDeadWorkerIsPassedOverAndADeadClusterIsInDoubt`, `ExactInputTest.aCallIsRepeatedUnderItsId`. `run.py brief` sends some calls through the client | |
| P55, damaged bytes | `ControlLogTest.aDamagedRecordIsNeverSkipped` and `aGapInAReadIsNeverBelieved`. `FaultCampaignTest` requires that its seeds met damaged reads | The damage is simulated |
| P71, quarantine | `SmallHeapTest.aRequestThatEndsTheProcessTwiceIsRefusedUntilItIsReleased` on a real process, `QuarantineTermsTest` in the simulator, `QuarantineTest` | A real cluster of several workers |
| P101, old formats | `CompatibilityTest` starts from a log and a backup of 0.2.0. `ControlLogTest.aLogOfAnOlderFormatIsRefused` | No log of 0.1 is kept, so the test changes a record's version |
| P105, browsers | `TokenlessAccessTest`, `SecurityTest.aWebPageCannotUseAWorkerWithoutTokens` and `anAdminTokenAloneLeavesCallsGuardedAgainstWebPages` | They send a browser's headers, and use no browser |
| P108, commands | `TutorialTest` runs `new`, `explain`, `dev`, `cluster up` and `down` as written. `ClusterTest` has `cluster start`, `ReadmeTest` has `demo`, and `UsageErrorsTest` the errors | |
| P109, watching | `ConsoleTest` in Chromium, `WatchingTest` (a trace changes nothing; metrics; JSON logs), `SpansTest` | `ConsoleTest` is skipped without Chromium, which `.ci/run` installs |
