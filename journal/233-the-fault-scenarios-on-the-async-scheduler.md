# The fault scenarios on the async scheduler

**To repeat it:** `benchmarks/faults/run.py SCENARIO`. Commits before 2a87d7fc need `BATON_SCHEDULER=async`.

## The problem

[Six scenarios](179-the-suite-on-the-async-scheduler.md#on-real-processes) had met the async scheduler. The others had not, and neither had the 119 scripts that each reproduce a bug of 0.2.0. The judge that knows only the contract had sent just 20,000 requests of each workload.
We ran them on real processes. **None showed lost data or a wrong answer.** Four old bugs were back, in the new scheduler's own ways.

## What was back

### Small workers ran out of memory

Six workers of 256 MB edit 1,000 entities of 256 kB, as in [the old bug](bugs/recovery-9-small-workers-run-out-of-memory.md). One died in the first run, and three in the next.
We guessed at the versions that an owner holds back for a snapshot, since nothing bounded their bytes. Three heap dumps had none. Each had the 9 MB that a host had returned and fetched in one turn, about five times over:
in envelopes, decoded in their homes, in the overlay, read for the next grants, and in an outbox that was about to double.

Now an envelope is closed at 256 KB, a shard lets go of each as it handles it, and an owner drops a large value once it has lent it. We did not try the three apart.
The versions that are held back now count towards the pause for full workers too, although no run has needed that.

### Long reads kept a writer out

A sale waited 40 s behind 17 long reads of its event, as in [the old bug](bugs/scheduler-6-long-turns-of-reservations.md). The reads were all older, so each in turn outranked it.

| a heavy request ranks | a read took | the longest sale |
| --- | --- | --- |
| by its age | 4.2 s | 40.2 s, which fails |
| from when its slow host takes it on, which does so four at a time | 3.7 s | 20.0 s, which fails |
| **and afresh after each run before it,** three times at most | 1.3 s | 7.8 s, which holds |
| under rounds | 1.2 s | 1.1 s |

The simulator shows a wait of at most two reads, so 7.8 s is more than we can explain. We did not build the other option, which is to take on no request that shares an object with one under way. It would move a large entity once for each request.

### Runaway wakes slowed everybody

`hostile loops` makes 100,000 entities whose wakes never end. It passed, since it limits no wait, but its figures were poor.

| | p99 of innocent calls | of their wakes |
| --- | --- | --- |
| as it was | 18.6 s | 10.7 s |
| Requests at slow hosts no longer count in their origin's window. 512 of them had filled it, and left all clients of that worker 320 requests a second | 9.1 s | 7.5 s |
| A class has 128 wakes under way, and more only as some end. It had 8,000 on each worker, and each ran to its budget three times on shared threads | 1.9 s | 3.6 s |
| [0.2.1](results/fault-scenarios/hostile-3524d4c3.txt), on three cores | 1.1 s | 2.7 s |

The first row shared eight cores with other clusters, and the next two had four, so the gain of the second row is uncertain. A client that posts thousands of heavy calls still costs the shared threads those three runs for each.

### Every host decoded every large map

Five workers serve orders against 160 maps of 0.4 MB. The script kills one only once 40 posts in a row have each taken under 0.5 s, which under rounds they did after 11 s. Here they never did.
At twelve uses a map counted as shared, so each origin's host fetched copies of all of them: a post took 0.1 s when the maps stayed put, and 0.8 s when they did not. The uses that sharing needs now grow with the size.
That ended the copies, but the script still did not settle on four cores. A second look, on crowded cores, showed collections long enough to cause failovers. It held on eight cores, once eviction had changed too, and needed 62 s to settle.
So this is still slower than under rounds, and we have not shown this change's own gain.

## Every run

Up to four clusters shared eight cores with each other and with builds, on a host whose load was 50 to 260. So no time here is a figure, and that crowding was a mistake: it cost more in repeated runs than it saved.

| what | commit | verdict |
| --- | --- | --- |
| `town` | 405ccb3f | passed: 23 faults, 675,943 requests |
| `outages` | 405ccb3f | passed. Its first run, cold and on three cores, had a p99 of 33 s |
| `arcade` | 405ccb3f | **failed** at its 48th fault, beside three other clusters: a worker did not serve again in time. It took 34 s to start, was dismissed as slow, and then fetched 430 MB. The record was not judged |
| `arcade` | with the fixes for memory and for long reads | passed with no other cluster beside it: 52 faults, 3,574,105 requests |
| `hostile` | 51e29aa7 | passed, as did two later runs of `loops` |
| `probes` | as the second `arcade` | passed |
| `log-trouble` | 0b7263c1 | passed. We had stopped an earlier run as it began |
| `restarts` | shortly before d785f8dd | **could not begin,** since it had never been given `baton init`. It passed with that |
| `refunds` | likewise | passed |
| `replay` | likewise | `checkout` and `onsale` passed. We stopped it during `exchange`, whose driver had grown to 42 GB, so that has no verdict |
| `pending-speed timers`, with a million pending and 20,000 a second | d785f8dd | passed. 0.88% were over 1 s late, all in the first second |
| `holds --cuts` | b5bdea30 | passed: 16 faults, 237,993 requests |
| `requests timers`, `bazaar` and `freight`; `pending-speed sales`, and `runs` with a million | b5bdea30 | passed |
| the contract's judge, with 100,000 requests and nine faults | d785f8dd and shortly before | all ten workloads passed. Up to seven of the faults came after the load. `onsale-with-reports` had a median wait of 34 s, and `exchange` of 11 s, each beside two other clusters |
| the 119 scripts | 405ccb3f | 109 held. The other ten follow |
| small workers, and their replay | | **one failed, and one could not judge.** Both hold with the fix. A pair of runs between was void: the scripts took the JVM's echo of our option for heap dumps for a death |
| long reads; large maps | | as above |
| a flipped bit in a log node's ID | | **failed** on cores where the cluster had taken 81 s just to start. It held at 0b7263c1, on four cores of its own |
| an empty log disk; one of an earlier log; a replay that fills the heap | | **could not judge,** since a start, a catch-up or the load was too slow. Each held likewise |
| two that run the check of the promises | | **could not judge,** as under rounds, since they cannot read a mark of the feed. We did not repeat them |

We did not run `requests tpcc` or `transfers`, `replay social`, `pending-speed` at its full size, or that judge flat out.

## What the scheduler lacked for operators

- The leader times each batch from its positions to its report, and from there to its manifest (`BatchDelays`). One stall delays hundreds of batches, so each line counts only the time since the last.
  Timing requests at their origins would also show a wait for an object, but could not name the slow worker.
- The straggler detector reads the host thread's times from Linux, which costs that thread nothing. A signal of its own would compare the one busy host with idle ones, and so blame it on any crowded machine.
  So a worker counts as held up by the worse of its two threads. Only the simulator has starved a host by itself.
- The dashboard, `breakdown.py` and the scenario `replay` read no counter of rounds. `replay` now gives the first run in elapsed time. No alert read one. `phases.py` is deleted, and 405ccb3f has it.
