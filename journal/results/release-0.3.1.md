# The last tests of 0.3.1

This follows [the rare bugs](rare-bugs-0.3.1.md), from fd3a272b on. Everything ran on one host of 32 cores, whose load was mostly 50 to 400.
[The known issues](../../docs/known-issues.md) have what is open.

## Independent tests

[Their sheets, scripts and checkers](independent-tests-0.3.1.tar.gz) are kept. The first three took an hour each, and the others half of one.

| of | finds | open |
| --- | --- | --- |
| a record against the promises, `tally` | none in 849,511 transactions. Run 5 broke P67 by a known issue: a small worker ran out of memory in a replay | |
| upgrades and backups, `vintage` | 1, a wrong upgrade step | |
| clients and connectors, `shops` | 10, of which 0.3.0 lacks nine | parts of 5, 6, 8 and 10 |
| the fixes of exact arguments, `forms` | 11, of which 0.3.0 lacks five | part of 9 |
| the fixes of the review, `edited` | 4, of which 0.3.0 lacks one | |
| the fixes of heaps and purges, `recheck` | 3 | |
| the fixes of `shops` and `forms`, `carts` | 2, both caused by those fixes | 2 |

No independent test has had eb905ec7, 653a3c2d, ed466789, or the fixes of `edited`, `recheck`, `shops-9` and `carts-1`. `carts` only read those of effects and the feed.
Nobody else has read the case of `PurgeCommandTest` that the fix of `recheck-1` replaced.

## What was not fixed

- **P13.** [The changes for floods](../398-disputes-between-hosts.md) failed a fresh seed again, and are not merged.
- **A dry run's wait for a snapshot,** and a deploy with a very slow comparator. Fixes were written, and were tested too late.
- **A lone leader on a narrow path.** Its unmerged fix was lost, and was not written again.
- **N101 and N102.** [Both](../392-what-only-a-missing-witness-knows.md) [attempts](../bugs/log-read-but-never-acknowledged.md) were dropped.

## Checks of earlier commits

On fd3a272b, 86 of the 89 scripts of ranks 2 and 3 held, and 117 of the 119 scripts of 0.2.0's bugs. None showed its bug.
`fleet-2`, `fleet-4`, `fleet-5`, `hostile-1` and `scheduler-2` could not judge on crowded cores.
`vintage`'s `stored` opened what be368b6, 85fa863e and 85bf2f17 had stored, after a stop and a kill, and their backups. Its `rolling` went forward, back and forward from 85bf2f17, under load and kills.

| plan | seed | broken, on 0244682a |
| --- | --- | --- |
| `mayhem` | 94001 | **P66:** a log node's disk stayed full. It lost power just as the check removed its filler, which may so have come back. That is not proven |
| `beyond`, `tempest`, `destroyed`, `logs`, `instant` | 94002 to 94006 | |

CI failed on 9f40cf91, only in `FullDiskTest`: its node never answered. Other tests used the same ports meanwhile, but the cause is not known.

## The last check, which is incomplete

It ran on 9a1ac7ea, before the fixes of `shops-9` and `carts-1`, at a load of about 270. We stopped it to run CI. The main job was not timed again.

| what | result |
| --- | --- |
| the scripts of rank 1, of 54 | 29 held. `check-4` could not judge. The rest did not run, nor did ranks 2 and 3 |
| the scripts of 0.2.0's bugs, of 119 | 54 held. `hostile-1` could not judge. The rest did not run |
| the simulators, from seed 2,000,000 | 10,000 seeds of `faults` and 15,000 of `schedule` passed, of the 100,000 each that were planned |
| `vintage`'s `rolling` | held |
| its `stored` | held |
| the plans `ballast` 95005, `busy` 95006, `expiry` 95008, `fleeting` 95012, `mayhem` 95011, `moves` 95003, `rolling` 95016, `sampler` 95018, `storm` 95014, `strained` 95010, `table` 95002, `tempest` 95013, `trimmed` 95009, `zones` 95007 | held |
| `default` 95001 | **broke P8 only-time, P13 chains, P50 f-worker-disk, P61 f-log-node, P62 f-blackout.** All but P13 are one silence of 61 s, where 60 are allowed, after a power loss with a wipe |
| `overload` 95015 | **broke P13 chains** |
| `smoke` 95017 | **broke P13 chains** |
| `wide` 95004 | stopped by us before its verdict. Five backups in a row had not ended in 150 s |
| the other 14 plans | did not run |

## Formats

| first written by | what |
| --- | --- |
| a17823e1 | more fields in the resource `literals`, in jars of compiler version 2 |

`CompatibilityTest` keeps a log, disks and a backup of 0.3.1.
Its first disks named ports that other tests use, and in CI all three log nodes ran out of memory on them. A TLS alert from those ports repeats that, and is the known issue `old-port`. The files were written again, at ports that no other test has.

## Leads

- A read of 20,000 cold keys took 76 s, while other calls fell from 377 a second to 2. **The checker rejected its reply,** and nobody has found out why. Retries and a kill were in that run.
- An export failed with "trimmed faster than it was read" after the load had stopped.
- Two workers took 100 s to rejoin with 800 MB of state. A leave stopped answers for 8 s beside entities of 1 MB.
- The Java client of 0.3.0 cannot read a class with a transient `long` cache after the upgrade's deploy.
- Results with an exception, a transient `Logger` or mixed map keys are newly refused. TypeScript refuses `1..3` as an `Iterable`.
- `baton trust-disk` once had no effect when it was given before the empty nodes ran. The log waited, and asked for it again.
