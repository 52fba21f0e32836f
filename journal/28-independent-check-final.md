# A second independent check, on the finished code

**To repeat it:** The checker's own judge is not in this repository. `benchmarks/faults/run.py requests freight` runs its application under the faults and the judge of `bin/baton faults run`.

This checker wrote none of Baton, and none of [the first check's](26-independent-check-faults.md) fixes. The tests came from
the contract, the README and the documents. Only `Scrubber` and `Epochs` were read, to explain finding 1. Clients
recorded every attempt and reply, and the same outside program as before judged the record.

**Result: 9,528,826 requests, and no wrong, lost, repeated or stale answer.** Four findings cost time or an operator's
attention, and none is fixed. No run was repeated to make it pass, and none is left out.

The commits were `c9745cc` and `faf6098`, which adds one small fix to the scheduler.

## The claims

| claim | how it was checked | held |
| --- | --- | --- |
| 1. Nothing acknowledged is lost, even if all workers and one log node lose their disks, or all lose power | state read back at the end, and old IDs asked again | yes |
| 2. Results equal a serial run; positions are unique; time never goes back, even if clocks jump | the uncompiled classes, run in position order, give every reply | yes |
| 3. An ID takes effect once, and retries get the first reply | 2% sent again to other workers, besides the retries that faults caused | yes |
| 4. Reads after an acknowledgment see it | a request sent after another's answer has the greater position | yes |
| 5. Failures delay or refuse, but never half-apply | as 2, with aborts after writes; every request is answered in the end | yes |
| A caught exception undoes nothing; aliases survive a remote call; calls may re-enter; constructors may call | the new application | yes |
| 409 for a reused ID; a refused call leaves its ID free; a retry may be spelt differently; look-ups keep the status | 14 probes, on one host and on the virtual machines | yes |
| A node on an empty or old disk catches up first | wiped and stale workers and log nodes | yes |
| A log node notices a damaged file, stops with its name, and rebuilds at its next start | flipped bits, running and in blackouts | for segments, with finding 1; **not for checkpoints: finding 2** |
| A stopped cluster's log folders are a backup, and later IDs are free again after a restore | the documented commands, once, with no load | yes |
| `baton dev` is durable | four kills | yes |

The new application is the freight yard (`benchmarks/faults/freight`). It has hot objects, frames that wait with aliases
into their own state while the callee calls back, caught and uncaught exceptions (about 12% abort), racing creations, keys
computed from a hot counter, and a workflow with 100 keys. As a control, we deleted one request from a record of 318,708,
and 183,874 replies then failed.

## On one host

The host was busy (a load of up to 80 on 32 cores), so no time from it is a figure. "Nine faults" are a kill, a pause, an
empty disk and an old disk, for a worker and for a log node, and a blackout. A run's last fault may come after its load.

| commit | run | faults | requests | result |
| --- | --- | --- | --- | --- |
| `c9745cc` | on-sale at 1,700 a second, nine faults, seeds 21 to 25 | 61 | 2,999,117 | passed |
| `c9745cc` | on-sale flat out: kills, pauses and blackouts | 9 | 1,998,527 | passed |
| `c9745cc` | on-sale on `baton dev`: kills | 4 | 119,908 | passed |
| `c9745cc` | freight at 1,700 a second, nine faults | 11 | 318,708 | passed |
| `c9745cc` | freight flat out: kills, pauses, wipes and blackouts | 20 | 627,280 | passed |
| `c9745cc` | freight, a bit flipped in seven segments of a running log node; twice all workers wiped at once after it; then a blackout that wiped a log node and all workers | 5 | 205,566 | passed; the node stopped in 3 to 8 s each time; finding 4 |
| `c9745cc` | freight, a blackout and such flips, in a batch's body, offset, length, epoch or version; all workers wiped in four | 9 | 256,994 | passed, with finding 1 |
| `c9745cc` | freight, a blackout, all workers wiped, and flips in a log node's checkpoints and indexes | 3 | 143,852 | passed, with finding 2 |
| `c9745cc` | the same, in its indexes only | 3 | 123,280 | passed |
| `faf6098` | on-sale, nine faults, seed 28 | 16 | 599,633 | passed |
| `faf6098` | freight flat out: kills, pauses, wipes and blackouts | 20 | 627,280 | passed |

## On separate virtual machines

Commit `faf6098`: three log nodes of 2 cores, five workers of 3, and a client. Both applications ran at once, at 1,500
requests a second each, for five and a half minutes. **All 1,508,681 requests passed every rule**, in 2,374,562 attempts with
36,000 repeated answers. A file written without a sync came back empty on all three log nodes, so the power loss was real.
"All" means the three log nodes together and the five workers 0.6 s later. Each stall is the longest time with no answer, in one trial.

| fault | lasted | stall |
| --- | --- | --- |
| the leader killed; the next leader frozen; a log node frozen | 4, 7, 8 s | 1.0, 1.4, 0.8 s |
| two workers and a log node cut off; two workers cut one way | 12, 8 s | 2.3, 1.9 s |
| power loss on a worker; on a log node; on a log node that comes back empty | 3 s each | 0.8, 0.9, 2.2 s |
| every worker's clock moved by 20 s, three forward and two back, and then undone | 8 s | under 0.7 s |
| one log node's disk held to 40 operations a second | 10 s | **10.5 s** |
| power loss on all | 4 s | 11.0 s, and 4.8 s soon after |
| the same, and all workers and one log node come back empty | 4 s | 12.6 s, then 9.4 and 4.7 s |
| the same, and a bit flipped in 12 segments of one log node | 4 s | 12.0 s, then 4.2 s; finding 1 |
| 5% of the workers' packets lost, with repeats and reordering | 10 s | 2.9 s |
| power loss on a worker that comes back empty | 3 s | not measured |

## Findings

1. **A log node that has just repaired itself may stop once more.** It happened in 3 of 9 blackouts on one host, where
   `cluster up` then failed, and in the one trial on virtual machines. The next start healed it each time. After
   `Scrubber` cuts a segment, Kafka logs that a new epoch entry "caused truncation of conflicting entries". The patrol then
   seems to find that good records disagree with `leader-epoch-checkpoint`. Cutting that file back with the segment is the
   likely fix, and was not tried. To see it: kill every node under load, flip a bit near the end of each of one log node's
   `baton-*/*.log`, and start them.
2. **A damaged checkpoint file stops a log node with a bare `NumberFormatException`,** in 3 of 3 trials. It names no file,
   and does not say what to do. The other two served meanwhile, and emptying its folder brought it back.
3. **One slow log disk stops the whole cluster** for as long as it is slow, although the other two are a majority. One trial,
   of 10 s; we do not know whether a longer one ends by itself.
4. **`cluster start`, if it is itself killed, can leave a worker that `cluster.json` does not list.** `cluster up` then
   fails with "Address already in use" until that process is ended by hand. Seen once, by an accident of our script.

Findings 1 to 3 are now in [the guarantees](../docs/guarantees.md).

## Claims with little behind them

- "Allow six times `baton_base_bytes`" for a log node's disk. We found no measurement, and [the journal](18-snapshots.md)
  reckons up to two bases and six times that in deltas, before compression.
- The 596,000 checkouts a second of plain Java have no raw output here, as that page says.
- "In ten minutes" for the tutorial: we found no timing.
- "Any of these may come together" rests on the simulator, whose log never fails to keep a record. Real processes have
  met only the combinations on this page and the first check's.

## Not checked

TLS and tokens, deploys, joins and leaves, `condemn`, full disks, damaged worker files, the RocksDB store, state larger than
memory, more than five workers, faults near the peak rate, the Java client, the limits and compile errors, and every speed
figure. Of the first check's fixes, only the scrubber was tested directly, not the generation spin or the full-disk message.
Damage to Kafka's metadata log was not tried, nor a checkpoint that is wrong but still parses, nor a log of many gigabytes,
whose older files a starting node does not read.
