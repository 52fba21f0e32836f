# Replay side by side

**To repeat it:** `bin/baton simulate schedule --scheduler async --seeds 1000`, each seed of which ends with such a replay, and `BATON_SCHEDULER=async bin/baton bench --fault kill:hot@5`.

## The problem

A failure ends the generation, and the next replays up to a second of requests. [In order on one worker](132-replay-in-order.md) that takes about 9 µs a checkout, so 1.8 s at 200,000 a second. A kill should cost 0.5 s in all.

## The options

| option | why not, or why |
| --- | --- |
| One worker, with decoding and encoding on its other threads | More machines would sell more, and replay no faster |
| Groups of calls that share no key, as in rounds | A second of traffic is one connected group. Short stretches would bring the rounds back |
| The live scheduler, with the logged positions | Its code is warm, but it strikes what comes late, and a replay may strike nothing |
| **Lanes, between which versions flow** | A batch waits only for those that wrote what it reads, as in its first run |

Only the last was built. A manifest names the worker that ran each batch, and a batch marks the keys that it only read. Without that mark one price list would chain every batch to the one before.
A runner's batches stay together, so a hot object is decoded once. Lanes claim their keys from the owners, each owner plans the way of its objects, and versions then go straight from lane to lane.

Both additions to the log are hints. A lane gives up if a call uses what its batch has not claimed, or if memory runs short. Owners keep nothing until every lane is complete, so the stretch can then run in order.
We meant the replay in order to be the case of one lane, and it is not: only it can fetch a missing object or stop within a batch. They share the coordinator, the owners' side and the check of digests.

## The gain

200,000 checkouts, 30% on one event, which 16 simulated workers had run in 3,948 batches, were replayed on 15. One process ran every worker's steps in turn, and a clock for each thread advanced by the CPU time of its steps, with 0.3 ms for a message.
So these are critical paths on a busy host, with no disk or log, and not failovers.

| | milliseconds, once the JIT is warm | of that, the hottest lane's input and its run |
| --- | --- | --- |
| in order | 1,770; 1,802; 1,689 | |
| lanes | 799; 665; 706 | 152 to 177, and 438 to 536 |
| and decoding and encoding on three spare threads (106fb2b9, not kept) | 724; 692; 631; 750 | 142 to 177, and 413 to 511 |
| **lanes, with a small table for each batch and claims written in the order of memory** | 586; 561 | 80 to 90, and 398 to 406 |

We expected the spare threads to halve the hottest lane. A checkout mostly creates its objects, so there was little to decode, and a profile showed cache misses in the lane's own table.

In a JVM that had run nothing, lanes took 1,759 ms and the replay in order 2,303. With only the lanes' own code cold, as at a worker's first failover, they took 877.

## What is left

On a quiet host of 32 cores, at 79513521 and 150,000 checkouts a second, a kill of the hot event's host stalled hot sales for 1.30 s, and one of the leader for 0.80 s. Each is one run, and the replay in order was not timed there. **So the aim of 0.5 s is missed.**

The hottest lane alone takes most of it. It could start before all its input is parsed, and snapshots could come more often. The leader reads every manifest and sends the inline batches on, which is not in these figures.
