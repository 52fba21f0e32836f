# Checking the promises again, with runs and indexes

```sh
sudo benchmarks/faults/run.py runs-and-indexes --seed 26919 --dir run/hostel
benchmarks/faults/run.py hostel-controls run/hostel
```

The log's commit, its formats, founding and the feed's marks all changed after 0.2.1, and runs, indexes and `baton each` are new. A model that wrote none of that ran
[the independent check](results/promise-checks/README.md) on new seeds, added P110 to P140 to the list in `benchmarks/faults/promises.md`, and wrote the scenario `runs-and-indexes` for the new promises that matter most.

## The runs

Every run is listed, in order. Each had eight cores of a host of 32, which builds and tests also used, so no time here is a figure. The load is the host's, sampled every 15 s.
"Held" counts promises; a plan does not check the others.

| commit | plan | seed | load | request IDs | held | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 0a82759c | [lonely](results/promise-checks/lonely-17792.txt) | 17792 | 68 to 138 | 10,135 | 45 | none |
| 0a82759c | [minority](results/promise-checks/minority-18069.txt) | 18069 | 90 to 152 | 5,929 | 44 | none |
| 0a82759c | [storm](results/promise-checks/storm-5153.txt) | 5153 | 84 to 122 | 14,525 | 51 | none |
| 0a82759c | [runs-and-indexes](results/promise-checks/runs-and-indexes-1.txt) | 1 | 98 to 112 | 105,687 | 18 | **see below** |
| 0a82759c | [default](results/promise-checks/default-2544.txt) | 2544 | 31 to 113 | 272,361 | 76 | none |
| 0a82759c | [runs-and-indexes](results/promise-checks/runs-and-indexes-26919.txt) | 26919 | 29 to 161 | 225,859 | 19 | none |
| e6ca0998 | [smoke](results/promise-checks/smoke-24605.txt) | 24605 | 93 to 133 | 102,442 | 61 | none |
| 6c6684a6 | [storm](results/promise-checks/storm-18591.txt) | 18591 | 13 to 58 | 189,429 | 39 | **P8 only-time** |
| 6c6684a6 | [lonely](results/promise-checks/lonely-17142.txt) | 17142 | 55 to 113 | 14,248 | 45 | none |
| 6c6684a6 | [minority](results/promise-checks/minority-18795.txt) | 18795 | 107 to 151 | 6,772 | 44 | none |
| 6fff35fc | [runs-and-indexes](results/promise-checks/runs-and-indexes-27154.txt) | 27154 | 93 to 139 | 200,288 | 19 | none |
| 6fff35fc | [default](results/promise-checks/default-26015.txt) | 26015 | 33 to 170 | 269,733 | 75 | **P13 chains** |

- **`runs-and-indexes` with the seed 1 failed by the judge's own mistake.** It took the first position to be above 0, which no document says. Judged again, that record passes.
  It was a first try with two clients and two kills, beside `storm` 5153 on the same cores. One before it was stopped while it compiled, for a mistake in the twin.
- **`storm` 18591 broke P8:** the log never came back, for the reason [below](#an-old-disk-beside-an-empty-one).
- **`default` 26015 broke P13,** which is [still open](bugs/overload-long-waits.md). On the cold cluster a walk waited 31.8 s at a load of about 130, where 30 are allowed. In `default` 2544 it was 27.4 s.
  We then ran that spell alone, once on each build, at a load of about 55. The slowest walk waited 24.5 s on 0.2.1, and 15.1 s on 6fff35fc. That shows no slowing, and does not undo the failure.

## An old disk beside an empty one

At the end of `storm` 18591 one loss of power left log node 1 on an old disk, and node 2 on an empty one. Node 0 kept its disk. Nothing was answered in the 180 s until the check gave up, and both nodes said `This disk is behind`.
Our first guess was the known issue of a copy from before a wipe, but this copy was made a minute after its node's wipe.

Node 0 had been the controller, and had just been told to stop, so node 1 had probably taken over. `RejoinCheck` holds back a node that the others take for a leader, if its disk does not show that, until they have elected another.
Node 0 and an empty node cannot elect one. To test that, we copied the disks, made the controller change, killed all three nodes, and started them on one old, one empty and one whole disk. Each row is one run. They shared their cores with `lonely` 17142 and `minority` 18795.

| build | the old disk is that of | result |
| --- | --- | --- |
| 6c6684a6 | the controller | no answer in 60 s. After [the steps for two lost disks](../docs/recovery.md#when-two-log-disks-are-lost) it served in 6 s, with its data |
| 0.2.1 | the controller | no answer in 60 s |
| 6c6684a6 | another node | served in 12 s |

So the bug is not new, and it is open. It fails safe, but the owner's rule allows a restart to cost only time, and no document had this case. It is now a known issue, and has no test.

As the run stopped early, the check never learnt the deploy's position, and judged the serial run only up to it. We gave it that position in a copy of the record. Our first choice, from the time of a worker's message, was one batch late:
a reply before it differed by the 7 that the new code adds. With the start of that batch's generation, [all else held](results/promise-checks/storm-18591-judged.txt), for 192,717 replies. The last 1,850 were not replayed, and nothing was read back or restored.

The check did not mean to spoil two disks at once. It asks whether the last spoilt node is in sync before it stops any victim, and so passed both. We left it as it is, since it found a real bug.

## With the asynchronous scheduler

It is off by default. These runs differ only in `asyncScheduler=true` on every worker.

| commit | plan | seed | load | request IDs | held | broken |
| --- | --- | --- | --- | --- | --- | --- |
| e6ca0998 | [storm](results/promise-checks/storm-13937-async.txt) | 13937 | 44 to 121 | 48,235 | 52 | none |

## Is the adapted check as strict?

A mark is now a token, so an author of that change had adapted the check. Its judge, plans and limits are unchanged, and it takes the position from each token.
One line was missed. Had an export succeeded on the small side of a split, reading its token would have thrown in a thread, and the export would have gone unjudged.
In `minority` 18069 all three exports failed, as they should, so all were judged. We mended the line for the later runs, and another reader checked it.

On the record of `smoke` 24605, the judge [found 26 of the 27 planted errors](results/promise-checks/controls-24605.txt), so `--controls` failed. The plant that it missed turns a batch's answers into "retry".
As once before, it met a batch whose 1,500 answers were all "retry" already, and so changed nothing. Planted in the next batch that had answers, it was found. That control should choose such a batch by itself.

## The new scenario

| judge | why or why not |
| --- | --- |
| `baton faults check`, as the scenario `runs` has it | It runs the project's own `Run` and `Index`, so a mistake that both forms share would pass |
| invariants at the end | They miss a wrong page, or a wait that ends early |
| **a twin in Python, from the documents** | It predicts every reply, read, wake and abort. It needs the feed for the order of wakes and answers, and a stretch must be written as a state machine |

A booking waits in all four ways, and compensates when it is cancelled. It reports through an index to a clerk, which is a run that empties that queue and keeps a digest of it.
Every delivery of an effect gets another answer, so a run that took the wrong one would show it. One stretch in a hundred throws after it has changed an index, until the deploy mends it.
The deploy also renames a wait and adds one. Then `baton each` fills a new index, is killed, and resumes. The twin agreed with Baton about runs and indexes at its first try, so the documents were enough.

The judge [found all 13 errors](results/promise-checks/runs-and-indexes-controls.txt) that were planted in the first record.

It does not check: overlapping faults; more than about 2,000 calls a second, since its clients are one Python process; a backup, a restore or a purge of runs and indexes; `--drop-wait`; and `baton each --from`.
It asks that a wait ends at last, and not how soon.

## The edits to the list

Since 0.2.1 the list had moved, and some rows were reworded. P20, P60, P100 and P104 follow the product and ask no less, and P46's figure is now a link.
P88 had lost "an `after` past the end gets 409", which still holds, so that is back. L12 quoted a sentence that is gone. The list lacked a known issue that gives wrong answers, and a limit on erasure; they are L15 and L16.
