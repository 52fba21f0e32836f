# A third independent check, after the speed work

**To repeat it:** `sudo benchmarks/faults/run.py town`, on one host.

This checker wrote none of Baton and read none of its implementation. The tests came from the contract, the README and the
documents, and were aimed at what had changed last. Clients recorded every attempt and reply. The record was replayed on the
uncompiled classes in position order, by the outside program of the [earlier](26-independent-check-faults.md)
[checks](28-independent-check-final.md) or, in three early runs, by `bin/baton faults check`.

**Result: one wrong answer, which is fixed** (finding 1). After that fix, 9,920,998 requests had no wrong, lost, repeated or
stale answer. No run was repeated to make it pass, and none is left out.

## The claims

| claim | how it was checked | held |
| --- | --- | --- |
| 1. Nothing acknowledged is lost, even if all workers and one log node lose their disks, or all lose power | state read back at the end, and old IDs asked again | yes |
| 2. Results equal a serial run; positions are unique; time never goes back | the replay | yes |
| 3. An ID takes effect once, and a retry to any worker gets the first reply | about a tenth asked again, at once or much later, besides the retries that faults caused | **not on a worker that had missed a deploy** |
| 4. Reads after an acknowledgment see it | a request sent after another's answer has the greater position | yes |
| 5. Failures delay or refuse, but never half-apply | the replay, with about 5 to 10% aborts; every request is answered in the end | yes |
| A deploy switches all workers between two batches, survives a blackout, and replay uses the code that first ran | replies name their edition, and state depends on it; editions never go back, and fit the times of the deploys | yes |
| A retry gets its first reply after its workflow was removed or changed | every other edition removes a workflow; 44 probes | yes |
| A rejected call never ran, and leaves its ID free; a reused ID gives 409 | each rejection must fit an edition that could have been current; the probes | but for finding 1 |
| An added field is null; removing an entity class is refused | the probes | yes |
| A missing entity argument aborts first: the target, then left to right, even if it is never used | 0.4% of keys are missing; the probes | yes |
| A getter may return its entity's collection; a use that would differ from plain Java aborts | 20 allowed and 23 forbidden forms, on hot objects, under faults, in a third application that we did not keep | yes |
| What cannot be stored aborts its request, and leaves no trace | iterators left in a hot object, then kept, thrown over or mended | yes; finding 4 |
| A node on an empty or old disk catches up first | wiped and stale workers and log nodes, also in blackouts | yes |
| A slow worker is replaced; a log node that is slow, or cut from the workers, is worked round | the stalls below | yes |

The new applications are a grocer and a mutual insurer, in one town (`benchmarks/faults/town`). They have hot shelves,
tills and pools with customers around them, refunds that come back late, loops over small lists, and a catalogue whose
fields are all final in one edition and not in the next. It is read while it is being created, withdrawn and repriced. The
traffic changes its mix, skew and rate every few seconds. In each run 62 to 80% of requests were in batches of 300 or more,
and hundreds of batches had ten or fewer. As a control, we deleted one request from a record of 740,636, and 60,002 replies
then failed.

## On one host

The host was busy (a load of 27 to 45 when we looked, and several clusters on 14 cores), so no time from it is a figure.
"Every fault" is the list in `scenarios/town.py`: kills, pauses, cuts, empty and old disks, a throttled worker, a slow log disk, a
leave, and three kinds of blackout.

| commit | run | faults | deploys | requests | result |
| --- | --- | --- | --- | --- | --- |
| `597dc8e` | town, 5,000 a second, every fault | 22 | 11 | 1,276,731 | passed; finding 2 |
| `597dc8e` | town, 7,000 a second, workers' faults | 12 | 9 | 1,006,199 | passed |
| `bc0f93b` | town, nine workers, each shape for longer | 0 | 2 | 742,440 | passed |
| `60a00ff` | town, RocksDB, a deploy every 5 s | 13 | 27 | 420,548 | passed |
| `e06f662` | town, workers of 256 MB | 10 | 5 | 589,249 | **24 wrong rejections: finding 1** |
| `e06f662` | the getters | 7 | | 212,000 | passed |
| `0b8e118` | on-sale, 1,700 a second, nine kinds of fault, seeds 41 to 45 | 71 | | 2,998,731 | passed |
| `8c6ad06` | the same five | 62 | | 2,998,731 | passed |
| `8c6ad06` | the five town runs again, with the same seeds | 58 | 54 | 4,169,785 | passed; finding 3 |
| `e6c822b` | town, 5,000 a second, every fault | 23 | 11 | 1,448,302 | passed |

## On separate virtual machines

Commit `e6c822b`: three log nodes of 2 cores, five workers of 4, and a client that could reach them all. The town ran at up
to 2,500 requests a second (3,750 in one shape) for ten minutes, with 11 deploys. **All 1,304,180 requests passed every
rule,** with 147,463 repeated answers. We found no process that had stopped by itself. A file written without a sync was
empty or gone after the power loss on the six nodes where we looked, so the loss was real. Each stall is the longest time
with no new answer, in one trial, on crowded hosts.

| fault | lasted | stall |
| --- | --- | --- |
| the leader cut off from all | 10 s | 1.4 s |
| two workers and a log node cut off | 12 s | 4.2 s |
| two workers cut from the others, one way | 10 s | 2.9 s |
| all workers cut from the whole log | 10 s | 11.1 s |
| all workers cut from one log node | 14 s | under 0.7 s |
| 3% of packets lost, with repeats and reordering | 12 s | under 0.7 s |
| one log node's disk held to 40 operations a second | 15 s | 1.4 s |
| one worker and two log nodes cut from the rest, three times, 12 s apart | 14 s each | 2.1 then 4.0 s; **7.2 s; 7.5 s** |
| the leader destroyed; a log node destroyed, and later replaced by an empty one | | 1.9 s; 0.9 s |
| power loss on a worker; on a log node | 3 s each | under 0.7 s; 1.3 s |
| power loss on all at once | 3 s | 15.1 s |
| the same, and all workers and one log node come back empty | 3 s | 19.7 s |
| the same, after the log node was replaced, and all workers come back empty | 3 s | 21.0 s |

The split that once left [the log serving nobody](31-slow-and-half-cut-workers.md#cuts) did not do so in these three. Whole
blackouts took longer than in the last check (11.0 and 12.6 s), with another application on other machines; we did not find
out why. The client kept trying the destroyed worker, so the final reading back was slow until we replaced that machine.

## Findings

1. **A worker that had missed a deploy rejected calls by its old code.** Frozen during the cluster's first deploy, it woke
   and answered 404, "there is no workflow", after the deploy had been confirmed. It did so even to the retry of an ID that
   had committed on another worker, and a 404 means "it never ran". Fixed in `8c6ad06`: such a call is always looked up
   first, and gets a 503 meanwhile. The same steps then gave 503s, and 24 probes of such a worker with swapped parameters
   and changed types were all right.
2. **A replay can be slow when many objects are hot.** One of 11,105 requests took 7.9 s and 127 rounds, so a partial cut of
   one worker cost 11 s. Seen once, on the busy host.
3. **One stall of 47 s is not explained.** All workers were wiped, and 26 s later a log node was killed. Two other clusters
   on the same cores took 29 and 32 s over blackouts in that minute, so we suspect the host, but our script had deleted the
   nodes' output. With the same seed at `e6c822b` the two faults stalled for 9.0 and 1.3 s.
4. The documents did not say that an entity which is left holding what cannot be stored aborts at the end of that *call*,
   even if the request would have thrown or mended it later. They do now.
5. `bin/baton faults run --dev` failed any record with an abort, since it compared the trace. Fixed in `e7b2f07`.

**Our own mistakes.** Two trial runs without faults shaped the tests: the first failed its replay, and the second was only
tallied. We had expected the plain answer in finding 4, which the contract does not promise. And some replies named no
edition, so the replay switched code too late; the first run above still had those, and one deploy's instant was taken from
the gap in its times. Up to `60a00ff` our "isolated" workers kept some connections to their peers.

## A changed test, read by someone who did not change it

`480f608` makes `log_trouble.py` follow connections from the start, so that none slips through a cut. It is stricter. We
read each socket's count of received bytes during ten cuts of six kinds, some twice in a row: none crossed, while the other
pairs went on talking. In the first two, that log node had no traffic with the workers even before the cut.

## Claims with nothing behind them here

- We did not check the times that [the guarantees](../docs/guarantees.md) give for a worker's slow disk or network, nor the
  30 s and 10 s after which a log node gets its streams back.
- "The standbys take over" and "requests held by the other workers only wait" cannot be told from outside.
- Replay after a JDK upgrade, the container files and an upgrade of Baton have never been run, as the documents say.

Not checked either: TLS and tokens, damaged files, full disks, clock jumps, backups, `condemn`, `Request.random()`, the
limits, the Java client, more than nine workers, state larger than memory, faults near the peak rate, and every speed
figure.
