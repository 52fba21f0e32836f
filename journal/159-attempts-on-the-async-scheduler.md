# Attempts to break the commit and the async scheduler

```sh
mvn -pl runtime/engine -am test -Dtest=HomesTest
bin/baton simulate schedule --scheduler async --races --seed 920000 --seeds 300
```

A reader who had written none of it went through [manifests of many batches](131-manifests-of-many-batches.md) and [the async scheduler](121-the-async-scheduler.md).
We found no lost request, wrong answer, early reply, differing replay or deadlock, and nothing at all on the default path. What broke is memory and waiting, with `asyncScheduler` on.

## What broke

| attempt | what happened | now |
| --- | --- | --- |
| One key is read at every position, as when clients poll a request's ID | An owner forgot its keys strictly in turn, and that one's stamp never settled. A record is never hot, so it stayed at its owner, and every later key stayed on the heap behind it. | Fixed: it goes to the back of the queue. `HomesTest` failed before. |
| `baton dev` with a heap of 384 MB, 400 entities of 1 MB, and one post with a call to each | The process ran out of memory. Rounds committed all 400. | [Fixed](185-memory-at-hosts.md) |
| The same with 16,000 entities of 24 KB, in 16 posts at once | Likewise. Rounds committed all 16,000. | [Fixed](185-memory-at-hosts.md) |
| One request that ran for 17 s, under a raised `loopTurns` | Others were answered, but the settled position and the snapshot stood still until it ended. Effects and the feed wait for those. Under rounds, snapshots went on. | [Fixed](185-memory-at-hosts.md#long-requests), unless it reads the time or its position |
| A worker 200 ms away, during a replay in slices (`ReplayTest`) | The cluster did not serve within the 20 s that rounds meet by dismissing it. | Open |
| Overload (`SheddingTest`) | A post that rounds refuse after a pause had no answer by then. We did not look for the cause. | Open |

**Memory comes first.** An origin of a lone worker opens up to 65,536 requests. Each may take 128 KB of luggage, a host asks for everything that a request needs as soon as it comes, and an owner grants at once.
Nobody knows a size before the bytes have moved. `Busy` and `Need` should carry one, an owner should stop lending luggage beyond a budget, and a host should take on requests by their bytes.
A request that waits for room must hold no luggage, since that cannot be recalled.

**A long request holds a position** for all of its run, where a rehearsal holds none.

By reading only: a reservation skips 65,536 positions, and a restored cluster commits no position before that time in microseconds. So more than 15 reservations a second would in the end delay its every manifest.

## What the simulators leave out

| not generated with this scheduler | what we ran in its place |
| --- | --- |
| Sizes. Entities are tiny, and no heap runs out. | The two runs above |
| A log that one scheduler wrote and the other replays | `simulate faults`, changed to kill all workers and switch five times in each seed. 450 seeds pass. The change is not kept. |
| Expiry, and IDs without a date | `ExpiryTest` |
| Exports, the feed, backups, restores and purges | `FeedAndBackupTest` |
| Real processes that die of a request, old data, and effects over HTTP | `SmallHeapTest`, `CompatibilityTest`, `TimersAndEffectsTest`, `DevTest` and `TracedReplayTest` |

Those tests ran in a copy whose default was the async scheduler, as did ten more of the simulator's scenarios. That took minutes, and is worth repeating before the default changes. Beside the two in the first table, five failed:

- `BehaviourTest` twice, since there is no hedging and no relay yet.
- `ExpiryTest` compares a reply's horizon with the *settled* one at once. With that check put off for 5 s, 60 seeds pass.
- One test each of `ReplayTest` and `FeedAndBackupTest` expects a snapshot or a restore to fall inside a batch. In the second, the position was the last of its batch, and the rest passes without that expectation. We did not follow up the first.

Unchanged, 900 fresh seeds of `simulate faults` and 2,550 of `simulate schedule` pass. Only 1,800 of the latter, and 300 of the seeds that switch, had read-ahead and keeping.

## What is sound, by reading

| rule | where it is |
| --- | --- |
| Stamps, also of absent keys, peeks and copies | `Stamps`, `Visits.admit` and `claim`, `HostRun.judge`, `ObjectOwner.returned` |
| A stamp is forgotten only once it is settled | `Homes.forgetSettled` |
| Only the origin lets a run stand | `RequestOrigin.arrived` |
| An ID's record is lent, and a duplicate or an expiry waits for its writer | `RequestRules`, `Visits.start`, `BatchSources` |
| No reply leaves before its own batch's manifest | `HeldAnswers` |
| Sources are listed first, and the next generation starts above all that was given out | `CommitQueue`, `UnsettledBatches.closing`, `ManifestWriter` |
| Time and epochs rise with positions, also around a reservation | `PositionSequencer` |
| Versions come before marks, and later epochs are held back | `HostEncoder.encode`, `BatchHost.take`, `Homes.store` |
| Trimming keeps every batch above a snapshot | `SnapshotCoordinator.cutNow`, `ControlLogState.checkWhole` |
| A replay sorts by position | `BatchPart.effectiveCalls`, `SerialReplay` |
| An effect leaves only below the settled position. A wake is an ordinary call, so an early one does nothing. | `EffectDeliveries.examine`, `TimerWakes` |
| Ages decide, whatever waits is unpacked, and an overdue request bars others and keeps its position | `ObjectOwner.serve`, `Residents`, `BatchHost.runAlone` |

Two guesses were wrong. We expected a feed's mark to pass over a gap that a restored backup had voided, but a restore gives the cluster a new ID, so no old mark passes.
And we expected one client's 300 heavy calls to starve another's heavy call only here. It waited 14.7 s, and 13.1 s under rounds.

## Not reached

Real clusters of several workers, with Kafka. A slow host's refusal of heavy requests after a crash was only read. `Heat`, `StandingPolicy` and `ReplayScout`, which only guess, were not read.
