# Third attempts to break the async scheduler

```sh
git apply journal/prototypes/eager-heuristics.patch && bin/baton simulate faults --races --seed 9110000 --seeds 300
bin/baton mix provenance:15000 --workers 3 --worker-flag=--set=minPipelinedBytes=500 --worker-flag=--set=snapshotMillis=100 \
  --worker-flag=--set=maxManifestInputBytes=2000 --worker-flag=--set=maxWorkersWithoutHubs=1
```

A reader who had written none of it went through what had changed since [the second reading](237-second-attempts-on-the-async-scheduler.md), up to 575ce897. **We found no lost data and no wrong answer.**

## The fault campaign seldom meets the new paths

`simulate schedule` draws small constants, but has no lanes, relays or manifests that overflow. `simulate faults` has those, but keeps most of the scheduler's constants, which a short run rarely reaches.
A heuristic may not change a result, so we made several far more eager, and let batches go inline as they do by default. The judges were unchanged. Each seed drew one of the eight kinds of traffic, and none failed.

| seeds that met | of 1,307, as it is | of 2,870, with the patch |
| --- | --- | --- |
| a paused batch | 4 | 2,226 |
| a hurried ask | 21 | 2,860 |
| a chase | 38 | 309 |
| the failover drill | 39 | 2,424 |
| a remote read | 129 | 1,621 |
| a manifest that overflows | 206 | 1,298 |
| a deposit | 428 | 2,347 |
| a group that is handed over | 0 | 658 |
| a workflow that gathers | 0 | 22 |

The patch applies to f06cdfe9. [`simulate faults --eager`](291-aiming-crashes.md) has since taken its place.

On three real workers with the second command's settings, every reply of `raffle`, `provenance`, `onsale-with-reports`, `checkout-with-reads`, `signup` and `festival` passed its check. That was 275,000 requests, with no fault.

## What held

| suspicion | why not, by reading |
| --- | --- |
| A remote read sees a wrong version, or outlives its position | It stamps the holder's slot, and a copy returns that stamp. A strike or an ended lease drops the values |
| A traveller stands on a stale value | Each guess, and each write that it cannot claim, marks its ticket |
| A read joins a run that already has a position | The turn rises before the shard sends anything |
| A retry takes a position below a reply that its client has seen | Its batch must have been sealed after it came to that host |
| The second encoder lets a mark pass luggage | Events are put back in order. `HostLaneTest` now fails without that |
| A hurried ask passes its object's return | It takes its sender's envelopes along. `OvertakingTest` now fails without that |
| A view outlives its bytes | A bundle is copied into its frame before its buffer is cleared |
| A summed mark comes early | It goes last in its bundle, along the route of its senders' packets |
| A host that hears late of a commit misses a source | An older settled position only names more sources |
| The log trims input that has overflowed | A snapshot takes its offsets before any later batch has a position |

The 14 planted bugs that are new or changed were each caught from seed 27,600 on. The scheduler's own assertions caught seven. Without those, the judges caught six of them, and the last threw.

## Two rules hold only by circumstance

- Marks reach a shard under that shard's own address. If a shard ever hurried an envelope to itself, it would take the marks past other senders' versions. Today it hurries only to hosts.
- In a turn, `MemberActors` delivers ordinary envelopes before urgent ones. That keeps each sender's order only because the urgent ones were delivered just before the turn.

We did not kill a real worker while manifests overflowed, so only the simulator has replayed such input.
