# The release 0.4.0

The product was frozen at 4f3988b5. The only later change to it is 4e7ec65b, which fails a Kafka record with a misspelt field.
**No check found a wrong answer or a lost acknowledgment. Most targets of speed are missed.**

## What is open

| | |
| --- | --- |
| A takeover can wait for one log node that is cut off, though no process has died. It stopped one run for 50 s, and 0.3.1 has no such wait | [the check](check-0.4.0.md) |
| Calls wait 35 to 72 s on overloaded, cold workers, where 30 are allowed (P13). With the above, the plan `default` did not pass whole in three runs | the same |
| 128 workers are slower than under 0.3.0, and once gave no answer for 90 s | [page 571](../571-128-machines.md) |
| Two seeds with budgets that only the simulator can set miss their 45 s. One has a circular wait that a real cluster could meet | [the seeds](seeds-0.4.0.md) |
| Not explained: memory that grew by 2.3 GB a minute over all nodes and the driver, and one minute's p99 of 2.5 s | [the timings](release-timings-0.4.0.md) |
| Not explained: no base for seven minutes, beside a bucket that had lost two files | the check |
| Two limits can lose data: two log disks that are lost together, and an image of the log that is started with the bucket of its stopped original | [guarantees](../../docs/guarantees.md#what-is-not-tolerated) |
| Four known issues have no test | [known issues](../../docs/known-issues.md) |

## The checks

| | result |
| --- | --- |
| [the recording check](check-0.4.0.md) | 41 plans in 65 runs. Sixteen plans ran only before the freeze. The host's load was mostly 120 to 340 |
| the rolling upgrade from 5fcdb458 | held: forward, back and forward, with 39 faults |
| [the older bug scripts](scripts-0.4.0.md) | All 311 hold in their last run, 280 at the first. 81 ran on the frozen code |
| [the simulators](seeds-0.4.0.md) | 131,332 seeds of `schedule`, but **only 20,036 of `faults`** |
| `benchmarks/storm.py` | passed on the frozen code, with 1,688,427 continuations in flight |
| [power losses on separate machines](../570-power-losses-on-separate-machines.md) | no violation in 9.8 million replies, before the freeze |
| stored data | `CompatibilityTest` opens the logs and backups of 0.2.0 to 0.4.0, and killed clusters' disks from 0.3.0 on |
| the tutorial and recipes of 0.3.1 | Their code is unchanged, and is tested, but for two lines of flags in a recipe |
| `bin/baton demo` in a clone from a local git URL | passed its audit |

## The targets

[The page on performance](../../docs/performance.md) has each figure's method. A miss is in bold.

| | target | figure | what stands in the way |
| --- | --- | --- | --- |
| wrong answers | none known | none is listed | |
| lines for deploys and the client | fewer | **more** | Migrations, the walker and kept code added about 5,000 |
| the opening on the host, worst of five | from second 3; 500 ms; 100 ms | Five of six from second 2 or 3, at 201 to **946 ms,** and at best **113.** **One never kept up** | The rate takes most of the host, and others took up to a fifth |
| after a deploy | the same | from second 1; 320 ms; **406 ms,** once | the same |
| on 16, with the hot worker killed | no wait over 2 s | **3.6 s** | The backlog drains slowly |
| other applications' openings | half the warm rate | **not measured on the host** | |
| a flood | refusals in 100 ms | **197 ms** | |
| `sell-out` | 500,000 at 100 ms | **422,765 at 605 ms** | |
| 200,000 on the host | p99 30 ms | **116,** at a median of 28. 0.3.1 had 156 and 82 | [about eight hand-overs, and the collector](../544-where-the-time-goes-in-0.4.0.md) |
| a lone checkout; a lone read | 4 ms; 2 ms | 4.0 hot and **5.8** cold; **not measured** | |
| the peak | twice 0.3.1, at 35 µs | **314,000 against 280,000, but against 349,000 in the one quiet round; 69 µs** | the hot event's thread |
| 200,000 on 16; `onsale-long`; the peak | 100 ms; 100 ms; 600,000 | **238 ms; 226 ms; 394,780** | dear packets, and the hot worker's machine |
| single calls over HTTP/2 | 150,000 | 151,000, of an earlier build | |
| 20 independent calls | twice one | built, and timed **only in the simulator** ([page 472](../472-a-loop-takes-one-round-trip.md)) | |
| mixes | none slower; three at 0.2.1's rates | **`all-hot` 4% slower** in one pair. **`signup` and `raffle-long` are short** | |
| a noisy log node or ordinary worker | twice the p99 | 68 and 51 ms, against 56 | |
| a noisy leader or hot worker | the same | **987 and 934 ms** | It takes about 2 s to find, and the backlog follows |
| a log node's death | 0.1 s | 0.06 s | |
| a worker's death; a freeze | no wait over 1 s; 2 s | **0.8 to 1.8 s; 2.2 s,** and **up to 9.2 s** on a starved host | All calls wait for the replay |
| a join, a leave, a deploy | 0.2 s | 0.02, 0.03 and **0.26 s** | |
| 30 minutes with no fault | flat, and nobody dismissed | **only five were run** | the host's disk |
| ten times the history | 1.5 times the bytes; twice the restart | 1.0 times; **2.7 times** | A store's index is rebuilt |
| a billion objects on 16 | 200,000 at 250 ms | **93,941 at 289 ms.** A restart takes 43 s, a backup 88 and a restore 413 | four pages read for a sale |
| 128 machines | 200,000 at 200 ms | **141,848, at over 18 s** | probably the leader's sending |
| 1,000 workers | 100,000 through a kill | **47,319;** the audit passed | |
| 16 workers to 32 and back; 1,000,000 on 64 | | **not run** | |
| the shop's features | all six, with no glue | built, and [tested independently](test-of-the-shop.md) | |
| a history among ten million | 10 s | 9.2 to **11.5 s** | |
| the sync at 50,000 | within 5 s | **not measured** | |
| Kafka records, over many keys and on one | 100,000; 5,000 | **66,000 to 94,000; about 4,500** on crowded cores | |
| signed-in calls | 80% of others | mostly over 96%, and 62% in the first five seconds | |
| words in the README, the architecture and the manual | 700; 2,500; half of before | about 720; 2,468; **40,000** | The new features have pages too |

## Formats

All belong to cluster version 17 or compiler version 3, which begin with 333410dd. [An earlier page](wrong-answers-0.4.0.md#formats) has those of migrations, kept code and descriptions. ae7152d4 keeps files of them for later releases.

| format | first written by |
| --- | --- |
| the digest | 568a1c40, final in c32bf0f7 |
| spools, and their copies | b8ccebc1 and b958e689; 98011c29 |
| two-hop messages; `Closed`; rests | cdc9c460; f6049ffb; 981803fb |
| a rehearsal's queries | e5014d67 |
| migrations as methods | 6a5bfa50 and d32888f3 |
| callers; providers; traces | 89a98323; 6dd0aa55; d6ed4c1d |
| keyed placement | 5ad7a90a |
| resent messages; cuts; kept work; backlogs | f92c68fe; 2ada1daa; 4c7012b2; 37c565c5 |
| layers | 51d674e3, with final names in 750a9470 |
| saved requests; the sync's table; consumers' offsets | ce7d93bc; 60906c85; 7bdfa77b |
