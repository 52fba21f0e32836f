# Deleting the round scheduler

**To repeat it:** the last commit with the round scheduler is 2a87d7fc. There, `BATON_SCHEDULER=rounds` chooses it for any command, and `bin/baton study` counts its rounds. Release 0.2.1 has it too.

## The problem

Once [the async scheduler](121-the-async-scheduler.md) was the default, every change to admission, snapshots or replay still had to suit both, and CI ran its slowest tests twice.

## The options

| option | for | against |
| --- | --- | --- |
| Keep it behind its setting | A way back, and `--switching` has each scheduler replay what the other logged | 14,000 lines that no default runs. The manual would have to describe both |
| Go on accepting its settings, and ignore them | No start fails | An operator would believe that they work |
| **Delete it, and refuse its settings** | One scheduler to read and to test | One upgrade step, for `busyPollFactor`. The other settings were not documented |

## What it costs

Rounds still won on five kinds of traffic when they went. These are answers a second on a quiet host of 32 cores, at d785f8dd.

| | 0.2.1 | async |
| --- | --- | --- |
| `tpcc` | 63,000 | 48,000 |
| `signup` | 154,000 | 89,000 |
| `loops` | at least 2,019 | 1,491 |
| `provenance` | 32,000 | 24,000 |
| `raffle-long` | 11,700 | 5,700 |

## What stays

- **Its logs.** A batch of 0.2 has several parts, strikes, and no runner. `BatchPart` still reads those, and one worker replays them in order. A worker skips an agreed setting that it does not know.
  `CompatibilityTest` starts from such logs. We also killed every node of a cluster of 0.2.1 with three workers under `pick`, after 639 strikes and before any snapshot. The new build replayed its 58,830 positions to the same digests, and served. So it did with 63,165 of `tpcc`.
- **The rows and columns,** in `BroadcastTree`. The relay needed nothing of `engine.grid`.

## Its tests

| test | now |
| --- | --- |
| `ScheduleCampaignTest`, `PlantedBugsTest` | `AsyncCampaignTest` runs the same applications, and `AsyncPlantedBugsTest` has a bug for each rule |
| `SequencerTest`, `RestoredPositionsTest`, the fuzzing of its messages | Ported to `AsyncOrdering`, `ManifestWriter` and `AsyncControl` |
| Those marked for rounds only | Gone with their mechanisms. [Their promises have counterparts](229-as-strict-as-under-rounds.md) |
| `GoldenCountsTest`, `WalkThroughTest` | Gone, since both counted rounds. No test now notices if a mix needs more strikes, so compare the counters that `bin/baton mix` prints |
| `simulate faults --switching` | Gone. In a quarter of all seeds, `ReplayAudit` now puts the log into the form of 0.2, with several parts and struck calls |

The simulators no longer draw values for the deleted settings, so a seed's number means another run than before.
