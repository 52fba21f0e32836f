# Earlier checks of the promises

These ran while the fixes of 0.2.1 were being written, newest first. What they call open was open then. [The later runs](README.md) say how things stand.

## Seeds from 3001

Each had its cores to itself, but other work kept the rest of the host's 32 cores busy, so no time here is a figure. The load is the host's average at a run's start and end.

| commit | plan | seed | cores | load | request IDs | broken promises |
| --- | --- | --- | --- | --- | --- | --- |
| fe6133b3 | [default](default-3001.txt) | 3001 | 7 | 3, 27 | 336,074 | none |
| cf07b68f | [default](default-3002.txt) | 3002 | 7 | 40, 34 | 398,571 | none |
| 502fe8ed | [lonely](lonely-3003.txt) | 3003 | 7 | 33, 30 | 18,610 | none |
| 502fe8ed | [minority](minority-3004.txt) | 3004 | 7 | 30, 37 | 14,338 | none |
| 502fe8ed | [storm](storm-3005.txt) | 3005 | 7 | 37, 33 |  | could not judge |
| 0b3cd772 | [logs](logs-3006.txt) | 3006 | 7 | 33, 47 | 113,155 | none |
| 4a56d41a | [wipe](wipe-3007.txt) | 3007 | 7 | 44, 42 | 7,254 | none |
| 79648b35 | [beyond](beyond-3008.txt) | 3008 | 7 | 43, 41 | 29,566 | none |
| 0f6731e4 | [table](table-3009.txt) | 3009 | 7 | 48, 84 | 202,809 | none |
| 84b74c8f | [overload](overload-3010.txt) | 3010 | 7 | 77, 74 | 2,513,378 | none |
| 84b74c8f | [storm](storm-3011.txt) | 3011 | 7 | 74, 38 | 88,210 | none |
| 84b74c8f | [lonely](lonely-3012.txt) | 3012 | 7 | 38, 33 | 15,587 | none |
| 7bfee231 | [default](default-3013.txt) | 3013 | 8 | 9, 21 | 497,992 | none |
| 7bfee231 | [minority](minority-3014.txt) | 3014 | 8 | 19, 21 | 11,538 | none |
| 7bfee231 | [unwiped](unwiped-3015.txt) | 3015 | 8 | 16, 15 | 17,943 | none |
| 7bfee231 | [zones](zones-3016.txt) | 3016 | 8 | 15, 26 | 61,564 | none |
| 7bfee231 | [expiry](expiry-3017.txt) | 3017 | 8 | 26, 22 | 138,484 | none |
| 7bfee231 | [busy](busy-3018.txt) | 3018 | 2 | 22, 19 | 2,892 | none |
| 7bfee231 | [ballast](ballast-3019.txt) | 3019 | 8 | 19, 20 |  | stopped, not judged |
| 033ea9f2 | [default](default-3020.txt) | 3020 | 8 | 27, 12 | 461,667 | none |

No run showed lost data or a wrong answer. Outside these runs, [four small programs](../../bugs/compiler-11-cache-forgets-first-value.md) did give wrong answers, which has been fixed since.

The judge crashed on the record of `storm` (seed 3005). A worker had been killed between an effect's headers and its body, and the checker's receiver had recorded the empty body as a delivery,
although the headers announced 189 bytes. The effect arrived whole 0.3 s later. On a copy of the record without that one line, [the same judge found nothing broken](storm-3005-judged.txt) in 218,251 request IDs.
The seed 3011 is a new run of that plan.

The fixes were still landing, so the runs are on several commits. `ballast` (seed 3019) was stopped by hand after 30 s, to leave time for `default` on a newer commit.
The plans `wide` and `smoke`, and the controls, were not among them.

## Seeds from 2001

The host has 32 cores, and other work kept them busy. Most runs shared their cores with a second run and with builds, so no time here is a figure. The load is the host's average at a run's start and end.

| commit | plan | seed | cores | load | request IDs | broken promises |
| --- | --- | --- | --- | --- | --- | --- |
| 81e43f13 | [default](default-2001.txt) | 2001 | 8 | 51, 39 | 307,592 | P13 |
| 81e43f13 | [lonely](lonely-2002.txt) | 2002 | 8 | 51, 74 | 8,739 | none |
| 851f276f | [minority](minority-2003.txt) | 2003 | 8 | 67, 91 | 6,526 | none |
| 851f276f | [storm](storm-2004.txt) | 2004 | 8 | 91, 38 | 39,552 | none |
| 851f276f | [logs](logs-2005.txt) | 2005 | 8 | 39, 74 | 109,105 | P60 |
| 851f276f | [table](table-2006.txt) | 2006 | 8 | 38, 79 | 317,264 | P60, P66 |
| 851f276f | [wipe](wipe-2007.txt) | 2007 | 8 | 74, 68 | 1,759 | none |
| 851f276f | [beyond](beyond-2008.txt) | 2008 | 8 | 68, 85 | 18,256 | none |
| ad265b06 | [overload](overload-2009.txt) | 2009 | 8 | 75, 98 | 919,904 | P13 |
| ad265b06 | [unwiped](unwiped-2010.txt) | 2010 | 8 | 85, 105 | 9,263 | none |
| ad265b06 | [smoke](smoke-2011.txt) | 2011 | 8 | 105, 104 | 116,410 | P13 |
| 39791e7e | [wide](wide-2012.txt) | 2012 | 8 | 95, 138 | 72,481 | P13 |
| 39791e7e | [busy](busy-2013.txt) | 2013 | 2 | 104, 133 | 2,636 | none |
| 39791e7e | [logs](logs-2018.txt) | 2018 | 8 | 133, 113 | 90,896 | none |
| dc6a696c | [controls](controls-2014.txt) | 2014 | 8 | 139, 110 | 131,458 | P13; the judge found 26 of 27 planted errors |
| 83993f87 | [zones](zones-2015.txt) | 2015 | 8 | 111, 158 | 37,270 | none |
| e3b86803 | [table](table-2006-again.txt) | 2006 | 8 | 106, 90 | 156,333 | none |
| 843916f9 | [expiry](expiry-2016.txt) | 2016 | 8 | 150, 55 | 95,357 | none |
| 669f2cb8 | [ballast](ballast-2017.txt) | 2017 | 8 | 83, 42 | 115,000 | none |
| 669f2cb8 | [storm](storm-2019.txt) | 2019 | 8 | 55, 49 | 99,018 | none |
| 62d8e0f3 | [minority](minority-2020.txt) | 2020 | 8 | 37, 26 | 6,870 | none |
| 62d8e0f3 | [logs](logs-2021.txt) | 2021 | 8 | 26, 80 | 105,700 | none |
| 82c2c08a | [beyond](beyond-2022.txt) | 2022 | 8 | 53, 79 | 15,558 | none |
| 82c2c08a | [lonely](lonely-2023.txt) | 2023 | 9 | 80, 77 | 13,529 | none |
| 82c2c08a | [wipe](wipe-2024.txt) | 2024 | 8 | 77, 87 | 5,557 | none |
| 82c2c08a | [default](default-2025.txt) | 2025 | 9 | 77, 83 | 352,559 | none |
| 82c2c08a | [minority](minority-2026.txt) | 2026 | 8 | 87, 74 | 8,275 | none |
| 82c2c08a | [logs](logs-2027.txt) | 2027 | 8 | 74, 47 | 86,634 | none |
| 056534cd | [beyond](beyond-2028.txt) | 2028 | 8 | 46, 90 | 16,180 | none |
| 056534cd | [lonely](lonely-2029.txt) | 2029 | 9 | 83, 86 | 15,906 | none |
| 056534cd | [wipe](wipe-2030.txt) | 2030 | 8 | 90, 87 | 2,432 | none |
| 056534cd | [minority](minority-2031.txt) | 2031 | 9 | 86, 56 | 10,005 | none |
| 056534cd | [logs](logs-2032.txt) | 2032 | 8 | 87, 50 | 103,355 | none |
| 80cf09cf | [beyond](beyond-2033.txt) | 2033 | 9 | 61, 34 | 28,554 | none |
| 80cf09cf | [lonely](lonely-2034.txt) | 2034 | 8 | 50, 35 | 17,315 | none |
| 80cf09cf | [wipe](wipe-2035.txt) | 2035 | 9 | 34, 38 | 7,569 | none |
| 80cf09cf | [minority](minority-2036.txt) | 2036 | 8 | 35, 35 | 12,605 | none |
| 80cf09cf | [overload](overload-2037.txt) | 2037 | 9 | 38, 15 | 2,824,343 | none |
| 80cf09cf | [storm](storm-2038.txt) | 2038 | 8 | 35, 15 | 219,912 | none |

From 62d8e0f3 on, `lonely`, `minority`, `wipe`, `beyond` and `logs` each ran with three seeds, and broke nothing. Each ran once on 056534cd or later.

No run showed lost data or a wrong answer. What broke:

- **P13** is [open](../../bugs/overload-long-waits.md). In the first heavy load on a cold cluster, the slowest walk waited 32 to 57 s, where 30 are allowed, and plain checkouts 20 to 47 s. No silence without a fault lasted 3 s.
  With the seeds 2025 and 2037, whose cores had no second run, it held at 17 and 18 s.
- **P66** (seed 2006). Damage left a wrong but well-formed topic ID in the controller's `partition.metadata`, and that log node stopped at every start. 83993f87 is the fix. The same seed was run again after it, damaged the same file, and broke nothing.
- **P60** (seeds 2005 and 2006) came from the host. Its own date stepped forward by 9, 9 and 60 s during those two runs, as the two columns of times in their output show. The judge assumes that it does not. The replies' times were ahead by just those steps.

What the table does not show:

- **P64** now holds in `default` and `logs`. But there a node that has lost power is silent for only a second, and then its host refuses connections. If it stays silent, and a second node crashes within a minute, [the log still waits](../../bugs/log-13-restart-while-another-is-down.md#what-must-still-wait).
- In `beyond`, the cluster waited and did not return once two log nodes had empty disks, which the checker allows. The plan does not try the operator's step that brings it back.
- The planted error that the judge missed (seed 2014) changed nothing. It turns a batch's answers into "retry", and met an overloaded batch whose answers were all "retry" already.

## Seeds from 1001

The commit be368b6a is 0.2.0, for comparison. All had seven cores of a busy host, mostly shared with another run, so no time here is a figure.

| commit | plan | seed | request IDs | broken promises |
| --- | --- | --- | --- | --- |
| c835497d | [default](default-1001.txt) | 1001 | 242,756 | P13, P64 |
| c835497d | [lonely](lonely-1002.txt) | 1002 | 10,162 | none |
| c835497d | [minority](minority-1003.txt) | 1003 | 4,040 | none |
| c835497d | [storm](storm-1004.txt) | 1004 | 58,725 | none |
| c835497d | [wipe](wipe-1005.txt) | 1005 | 5,575 | none |
| c835497d | [beyond](beyond-1006.txt) | 1006 | 12,679 | none |
| c835497d | [logs](logs-1007.txt) | 1007 | 62,095 | P64 |
| c835497d | [expiry](expiry-1009.txt) | 1009 | 56,259 | none |
| c835497d | [zones](zones-1010.txt) | 1010 | 12,263 | none |
| c835497d | [table](table-1011.txt) | 1011 | 245,738 | P66 |
| f736e8a4 | [overload](overload-1008.txt) | 1008 | 1,856,258 | P13 |
| be368b6a | [overload](overload-1012.txt) | 1012 | 2,145,829 | P11, P13 |
| 32419429 | [table](table-1013.txt) | 1013 | 200,363 | P66 |
| 32419429 | [ballast](ballast-1014.txt) | 1014 | 95,209 | none |
| 1d2aed07 | [default](default-1015.txt) | 1015 | 268,151 | P11, P13, P64 |
| 1d2aed07 | [lonely](lonely-1016.txt) | 1016 | 6,476 | none |
| 1d2aed07 | [minority](minority-1017.txt) | 1017 | 2,772 | none |
| 1d2aed07 | [storm](storm-1018.txt) | 1018 | 26,599 | none |
| 1d2aed07 | [table](table-1019.txt) | 1019 | 192,418 | P58, P66 |
| be368b6a | [table](table-1020.txt) | 1020 | 190,560 | none |
| be368b6a | [table](table-1021.txt) | 1021 | 221,394 | P66 |
| 4fea4f69 | [table](table-1031.txt) | 1031 | 206,813 | none |

No run showed lost data or a wrong answer. What broke:

- **P64** is log-13. A log node that restarted while another was down waited for it, and nothing was answered meanwhile.
- **P11 and P13** broke only in the first spell of heavy conflict on a cold cluster. The slowest walk waited 33 to 37 s, where 30 are allowed, and plain checkouts 28 to 31 s. Once no client was answered for 6.2 s, where 5 are allowed.
  Execution never paused for a second, so it looks like a backlog on too few cores. 0.2.0 broke both on the same cores (seed 1012).
- **P66** (seed 1011). Damage to a worker's `baton-protections`, a file that came with the fix of hostile-11, made it refuse every start. 162a4b39 is the fix, and the seed 1031 passed that fault.
- **P66** (seeds 1013 and 1019). The clock of the log node that was the controller jumped a day ahead and back. Later it became the controller again, and from then on it stayed out of the in-sync replicas.
  With the seed 1019 another log node's disk was slow meanwhile, and nothing was answered for 24 s (**P58**). The cause is not confirmed. Kafka's timers use the wall clock, which makes them the suspect.
  0.2.0 has this bug too (seed 1021).

A run stops at P66. So of these only the seed 1031 reached the damage to files (P52, P56) on the fixed code. It was run by an author of some of the fixes. The bug with the clock [has been fixed since](../../bugs/controller-clock-jump.md).
