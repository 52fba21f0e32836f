# A thousand workers on sixteen machines

**Partly superseded.** Hubs are still used, but the figures are those of the first scheduler, which [deferral replaced](62-deferral.md).

**To repeat it:** `bin/baton cluster up --worker-memory 256` on [each host](../docs/running.md#starting), and `bin/baton bench --urls ...`. The files `packed-*` in [journal/results/fleet](results/fleet) give the commits and flags.

The target is half of what 128 workers sell on the same machines, with 256 MB for a small worker.
[Three earlier tries](23-fleet.md#1000-workers-on-16-machines) had reached 14%. A round took 50 ms or more, so only a huge batch was
quick, and its huddle did not fit a small heap. We had planned to shrink the huddle. Instead we made the round cheap.

All figures are from rented machines of 8 cores, which changed between sittings. Those called trials are single and unaudited.

## Fewer packets

A round through the grid of three legs was 27,000 packets, nearly all of them almost empty. At 50 ms on 128 cores, that is over
200 µs of a core for each, since every one wakes a cold process and many cross a tunnel.

| way | packets in a round | most from one worker | a light round |
| --- | --- | --- | --- |
| row, then column | 62,000 | 62 | 90 ms |
| row, column and layer (last at 067daac) | 27,000 | 27 | about 50 ms |
| **in to the row's hub, across to the other hubs, and out** (3a353be) | 3,000 | 62 from a hub, and 1 from the rest | 10 to 20 ms |

We did not try hubs below 257 workers.

| change | sold a second, in a trial |
| --- | --- |
| hubs | about 62,000 |
| only hubs draw the huddle plan; a serial collector; prefixes of 40% of the heap, which we did not keep | about 90,000 |
| two ordinary workers among the small ones, and bids that say how much room a worker has | about 140,000 |
| four with larger heaps, and 300,000 requests in flight | about 175,000 |
| no arrays as long as the batch, and larger survivor spaces | about 170,000, since the hot workers' own collections then showed |
| the cures of d82c831 and 6b4c6e9 below, and 220,000 in flight | **202,636, audited**, against 406,038 from 128 workers: 49.9% |

- **The plan** was 18% of an ordinary worker's profile, and the reports for it were sent to all 1,000. A hub now turns them into
  two bytes for each transaction, which the others read in place. Smaller clusters use the same code, with every worker a planner.
- **Garbage.** Three arrays with a slot for each transaction outlived a young collection. So the cluster had about 70 full
  collections a second, of 50 ms each, and every round waited for one. With `ByTransaction`, most hosts had none in 10 s.
- **What is left** is serial. The hot event's owner guesses for its 30% of the batch, and then the huddle's host runs them. A small
  worker has no optimising compiler, took about 14 µs for a huddled checkout, and spent a quarter of that collecting. The machines are 65% idle.

## What broke

No answer was wrong in any of these, but three took the cluster out of service.

1. **The hub of the huddle's host ran out of heap,** and so did its successor in the replay. A hub kept its own few messages where
   they lay, which pinned every packet that it had passed on. It now copies them (d82c831).
2. **Over a hundred workers died during an audit.** We had thrown the logs away, and guessed that hubs were flooded. So we bounded a hub's packets and
   reads and moved it off the row's scribe (6b4c6e9). That guess was wrong, or at least not the cause: it happened again, and this time we had
   stacks. A scribe had died appending its row's large requests. Then came the planners, while reading their reports. We think that requests which were
   sent again ran beside their first copies, and so shared millions of objects. Both were old faults, which only a faster cluster had reached. A piece's bytes are now bounded by the size of its
   group, and a report that would overfill a planner gives up the prefix instead (056f2c2).
3. **A lost machine took minutes to evict.** We destroyed one, and 150 s later the cluster had been through eight generations and did not serve. With
   hubs, only its own row speaks to a worker, and the row had gone too. In the simulator, 14 silent workers of 49 took ten generations.
   Each is now also watched from half-way round its column, which made it three, and a claim after a silence waits one heartbeat for
   other witnesses, which made it one (2480b0a).

The flood that caused the second, a million requests in flight on a cold cluster, then lost no worker and passed its audit. But it sold only 10,600 a
second, and an ordinary trial after it about 40,000. One of those machines had 52% of its time stolen, and batches outlasted the driver's patience. We
did not get to separate those causes. Nothing dismisses 62 slow workers at once, so a packed cluster is as slow as its worst machine.

## At 4a84ec7

On quiet machines the slow trial did not recur. With four large workers, 1,000 sold 181,457 a second against 356,566 from 128, or 51%. All small,
they sold 96,924, or 27%, which is a miss. Each passed its audit after a kill. The flood, and the loss of a whole machine, were not repeated there.
