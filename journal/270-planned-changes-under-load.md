# Planned changes under load

**To repeat it:** `bin/baton fleet --rate 200000 --runs 2 --leave`, and `bin/baton bench --fault leave:worker@5`, `join@5` or `deploy@5`.

## The problem

A deploy, a join or a leave should cost under 0.2 s of silence, and nobody had measured one under load. On 16 machines, some with half of their time stolen, three joins then took 1.6, 1.6 and 0.8 s from the claim until the workers served.

We had suspected a replay, but a planned change never had one. Reading the code showed three other waits:

1. Requests stopped as soon as the plan was ready. They waited for the snapshot under way and then for another, and the deltas of each took turns at the log for up to 470 ms.
2. A worker that gains partitions read them from the log. Chunks are packed by their old standbys, so it read and expanded nearly the whole cluster's deltas, and could hardly keep up.
3. A joiner heard of no snapshot once the plan was ready, and fetched the last ones while everybody waited.

## The choice

| | |
| --- | --- |
| **A quick snapshot first** | Once the plan is ready, deltas take no turns (`HurryDeltas`). Requests stop only when such a snapshot has just been committed, so the last one holds some tens of milliseconds |
| **Copies for those that gain** | Owners pack just the gained partitions once more, and send them as they do to a standby (`GainedCopies`). The log is still the fallback |
| **Deltas wait in memory** | A restore takes many snapshots, and only three were kept, so each was followed by another. Now up to 128 are, within half of `maxUncutBytes`. New standbys gain by that too |
| Move partitions without ending the generation | It would cost no silence at all. But every loan and stamp would need a way to change owners, so it was not built |

## The result

In simulated time, with 16 workers at 200,000 a second, a leave had 28 ms from the claim until the workers served, and 46 more until the first answer. Whole posts paused for about 0.1 s,
and were back at their full rate after 0.35 s. That second's p99 was 370 ms. We have no figure for each change alone.

The rest is the scheduler learning again where the hot event is. The same run's p99 was 1,097 ms before hosts began to move the lighter of two busy objects, and 498 just after.
We did not hand predictions or residents on to the next generation. The admission window starts small, so the learning takes few requests, and a dead host could hand on nothing anyway.

New code is cold after a deploy, which this does not help. On five overloaded cores, and before the copies, a leave did not finish until the traffic ended.

## What is left

A worker that is dismissed as slow goes the way of a failure, with a replay. On those 16 machines two such workers were let back in after 6 or 7 s, probably because an idle outsider has no time stolen, and one was dismissed three times in 47 s.
