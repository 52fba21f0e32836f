# Checking the promises of 0.3.0

There is no command for this page, since [the independent check](results/promise-checks/README.md) is not part of this repository.
Ten of its sixteen plans [had never met the async scheduler](274-checking-the-async-scheduler.md), and [none destroyed every copy of a record](275-second-readings-of-changed-tests.md).
A model that wrote none of the product ran them, and added P182 to P191, L25 and a list of what nothing judges to `benchmarks/faults/promises.md`.

Every run is listed, in the order in which they ended. Each had eight cores of a busy host of 32, so no time here is a figure. "Held" counts promises, and the kept output omits those that a plan does not check.

## The last runs

The code changed while these ran, so **no one commit had all sixteen plans.** After fc4627f8, 40320b6d syncs the workers' stamps.
Two later changes to the hosts, 273631d1 and 53a3bdb0, are in neither. ab1ff9b3 was a trial of them, and there `wide` held P13, once and narrowly. Without them it broke P13 in each of three runs.

| commit | plan | seed | request IDs | longest silence with faults | longest wait of a chain with none | held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fc4627f8 | [lonely](results/promise-checks/lonely-32002.txt) | 32002 | 16,893 | 6.9 s |  | 46 | none |
| fc4627f8 | [minority](results/promise-checks/minority-32003.txt) | 32003 | 8,956 | 0.3 s |  | 44 | none |
| fc4627f8 | [storm](results/promise-checks/storm-32004.txt) | 32004 | 111,538 | 6.4 s |  | 52 | none |
| fc4627f8 | [default](results/promise-checks/default-32001.txt) | 32001 | 486,555 | 37.2 s | 20.5 s | 76 | none |
| ab1ff9b3 | [wide](results/promise-checks/wide-32019.txt) | 32019 | 85,756 | 10.6 s | 28.8 s | 62 | none |
| fc4627f8 | [overload](results/promise-checks/overload-32005.txt) | 32005 | 3,201,965 |  | 19.9 s | 46 | **P81, P82** |
| fc4627f8 | [table](results/promise-checks/table-32006.txt) | 32006 | 217,366 | 7.1 s |  | 65 | none |
| fc4627f8 | [expiry](results/promise-checks/expiry-32008.txt) | 32008 | 82,508 | 12.3 s |  | 54 | none |
| fc4627f8 | [zones](results/promise-checks/zones-32009.txt) | 32009 | 37,554 | 1.9 s |  | 55 | none |
| fc4627f8 | [ballast](results/promise-checks/ballast-32010.txt) | 32010 | 117,715 | 15.9 s |  | 52 | none |
| fc4627f8 | [smoke](results/promise-checks/smoke-32012.txt) | 32012 | 96,453 | 0.4 s | 9.5 s | 61 | none |
| fc4627f8 | [busy](results/promise-checks/busy-32011.txt) | 32011 | 2,661 | 47.6 s |  | 46 | none |
| fc4627f8 | [logs](results/promise-checks/logs-32013.txt) | 32013 | 113,174 | 4.3 s |  | 47 | none |
| fc4627f8 | [beyond](results/promise-checks/beyond-32014.txt) | 32014 | 23,585 | 0.2 s |  | 36 | none |
| fc4627f8 | [wipe](results/promise-checks/wipe-32016.txt) | 32016 | 9,122 | 6.6 s |  | 45 | none |
| fc4627f8 | [unwiped](results/promise-checks/unwiped-32015.txt) | 32015 | 18,751 | 4.4 s |  | 45 | none |
| 40320b6d | [destroyed](results/promise-checks/destroyed-31005-mended.txt) | 31005 | 25,114 | 10.9 s |  | 46 | none |
| 40320b6d | [storm](results/promise-checks/storm-32021.txt) | 32021 | 54,730 | 4.6 s |  | 52 | none |
| 40320b6d | [lonely](results/promise-checks/lonely-32023.txt) | 32023 | 14,965 | 8.4 s |  | 46 | none |
| 40320b6d | [minority](results/promise-checks/minority-32022.txt) | 32022 | 2,357 | 0.6 s |  | 43 | none |
| 40320b6d | [default](results/promise-checks/default-32020.txt) | 32020 | 395,775 | 38.5 s | 14.7 s | 76 | none |
| 40320b6d | [rolling](results/promise-checks/rolling-32017.txt) | 32017 | 118,678 | 0.5 s |  | 50 | none |
| 40320b6d | [storm](results/promise-checks/storm-32018.txt), with watchers | 32018 | 63,928 | 3.7 s |  | 56 | none |
| 40320b6d | [wide](results/promise-checks/wide-32007.txt) | 32007 | 63,203 | 16.9 s | 40.6 s | 61 | **P13** |

### An overload that swamped the check's receiver

`overload` 32005 broke P81 and P82, and we did not repeat it. Its record points to the check's own receiver of effects, which shares the cluster's cores.
During the flood that read posts about 5 s after they were signed, where workers wait for 3, so they were sent again and again. In the calm spell that followed, Baton posted new charges 0.2 s after their commit, but the receiver was still seconds behind.
The list of the oldest 1,000 pending items lacked the 600 new ones, as it must while thousands are older. The plan waits for the clients' backlog, but not for the receiver's. We had no time to replace that part and have it read, so the run stands as failed.

## The first runs

| commit | plan | seed | request IDs | longest silence with faults | longest wait of a chain with none | held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f06cdfe9 | [wide](results/promise-checks/wide-31001.txt), with watchers | 31001 | 89,728 | 13.2 s | 38.8 s | 65 | **P13** |
| f06cdfe9 | [expiry](results/promise-checks/expiry-31002.txt), with watchers | 31002 | 84,992 | 10.8 s |  | 58 | none |
| f06cdfe9 | [overload](results/promise-checks/overload-31003.txt), with watchers | 31003 | 3,388,272 |  | 24.8 s | 52 | none |
| f06cdfe9 | [zones](results/promise-checks/zones-31004.txt), with watchers | 31004 | 20,074 | 1.9 s |  | 60 | none |
| f06cdfe9 | [destroyed](results/promise-checks/destroyed-31005.txt) | 31005 | 27,679 | 1.1 s |  | 23 | **P1 and 12 more** |
| f06cdfe9 | [rolling](results/promise-checks/rolling-31006.txt) | 31006 | 111,278 | 0.4 s |  | 50 | none |
| f06cdfe9 | [busy](results/promise-checks/busy-31007.txt) | 31007 | 2,899 | 47.2 s |  | 47 | none |
| f06cdfe9 | [logs](results/promise-checks/logs-31008.txt) | 31008 | 113,222 | 3.2 s |  | 47 | none |
| f06cdfe9 | [beyond](results/promise-checks/beyond-31009.txt) | 31009 | 16,511 | 0.2 s |  | 37 | none |
| f06cdfe9 | [synced](results/promise-checks/synced-31010.txt) | 31010 | 27,166 | 10.2 s |  | 46 | **P86** |
| f06cdfe9 | [wipe](results/promise-checks/wipe-31011.txt) | 31011 | 8,390 | 4.9 s |  | 45 | none |
| 770f3e22 | [unwiped](results/promise-checks/unwiped-31012.txt) | 31012 | 18,688 | 5.0 s |  | 45 | none |
| 770f3e22 | [smoke](results/promise-checks/smoke-31013.txt) | 31013 | 99,844 | 1.0 s | 7.3 s | 61 | none |
| 770f3e22 | [storm](results/promise-checks/storm-31014.txt) | 31014 | 146,454 | 2.9 s |  | 52 | none |
| 770f3e22 | [ballast](results/promise-checks/ballast-31015.txt) | 31015 | 99,316 | 15.1 s |  | 52 | none |
| 770f3e22 | [wide](results/promise-checks/wide-31016.txt) | 31016 | 56,308 | 11.9 s | 33.4 s | 61 | **P13** |
| 770f3e22 | [smoke](results/promise-checks/smoke-31017.txt), with watchers | 31017 | 88,983 | 1.1 s | 10.4 s | 65 | none |

### A witness that lost power had forgotten

In `destroyed` 31005 one log node was down, every node lost power, and the other two log disks came back old. That fault is not tolerated, so the cluster should have refused.
Two workers had kept their disks, but neither objected. **They served from position 1,301, after 10,567 had been acknowledged,** and retried requests ran again. The guarantees said that such a worker misses only about 0.7 s.

A worker never synced the stamp of its last snapshot, and synced its store only every 8 MB. Such writes outlive a killed process, so only a loss of power shows it.
The control `synced` has the same faults, but syncs the workers' disks first. There nobody answered in any of the four cases, and every reply held once the true disks were back.

Since 40320b6d the stamp is synced, and the same plan and seed hold.

That control's P86 was our own mistake. While the old log stood in, the feed gave the 409 that the manual promises for a log that was put back. The two new plans now allow that, in that spell only.

### Nine cold workers on eight cores

In `wide` 31001, 28,800 conflicting calls were sent at once to a cold cluster, and a raffle waited 39 s where P13 allows 30. Chains did not starve: every kind of call in those posts had a median wait of 20 to 25 s.
The backlog was served at about 740 a second, and unevenly. One worker ran about 1,300 of its clients' calls in that time, and another 6,200. Without watchers, in 31016, a walk waited 33 s. Under rounds this plan gave 28, 37 and 57 s.

## What changed in the check

No limit, load or fault of the sixteen plans has changed. Another model read these changes. It found that our first form skipped the last backup in four plans, which we mended before any of those ran.

| change | why |
| --- | --- |
| Watchers are a further run, and no longer part of each | With them [a cluster was never idle](305-more-second-readings.md) |
| `rolling` has [the mended guard for two log disks](223-a-storm-that-took-every-copy.md) | Its copy of the check was older than that |
| `destroyed` is new. Two log disks come back old while the third lagged; then all three are old; then all are empty; then the workers' are too. Each time nobody may answer for 25 s, and the true disks then return | Nothing tested P10 with every copy gone. A worker on an empty disk starts only after the others have objected, since the manual lets it serve otherwise |

The two scripts that reproduce the check's first bugs of 0.2.0 could not read a mark of the feed. They can now, and still fail on 0.2.0, which is be368b6:

| commit | plan | seed | request IDs | longest silence with faults | longest wait of a chain with none | held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| be368b6 | [lonely](results/promise-checks/lonely-2-be368b6.txt) | 2 | 13,818 | 6.8 s |  | 24 | **P1 and 11 more** |
| be368b6 | [minority](results/promise-checks/minority-1-be368b6.txt) | 1 | 8,470 | 0.6 s |  | 43 | **P86** |
| 770f3e22 | [lonely](results/promise-checks/lonely-2-770f3e22.txt) | 2 | 13,252 | 8.3 s |  | 45 | none |
| 770f3e22 | [minority](results/promise-checks/minority-1-770f3e22.txt) | 1 | 8,658 | 0.2 s |  | 44 | none |

## Can the judge still fail?

We planted errors in the record of `smoke` 31017, and the judge [found 30 of 31](results/promise-checks/controls-31017.txt). The other turns a batch's answers into "retry", and met a batch that had no others. Planted by hand in the next batch with a commit, it was found.

## On the released code

At b911f2c5, `default` 32024, `storm` 32025, `lonely` 32026 and `minority` 32027 held. **`wide` 32028 broke P13 again,** so [the longer stay](286-slow-clusters-and-large-replies.md) of objects that are often missed is not a whole cure.
