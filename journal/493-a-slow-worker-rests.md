# A slow worker rests

**To repeat it:** `bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 213000 --seconds 12 --fault noise:leader@3`, and likewise `hot` and `worker`. `RestTest` has it in simulated time.

## The problem

A worker that is stopped for 20 to 200 ms at random, a third of the time, [raised the p99](results/opening-and-noise.md#noise) from about 110 ms to 473 to 1,335, and was never found. Its thread was held up for 33% of the time, and the signal needed 40%, for four seconds.
Where a worker was found, as [on 16 machines](510-where-the-time-goes-on-sixteen-machines.md), it was treated as dead: a replay of 0.7 to 3.7 s, new standbys for a tenth of the state, and another copy at its return.

## What to measure

| option | verdict |
| --- | --- |
| A lower limit on the engine thread's held-up time | It also counts collections, page faults and waits for a core, which all come with the load. The hot host has the most of those, so it needs seconds of evidence |
| Round trips of pings | Ten samples a second, and they blame both ends |
| **A thread that only sleeps, and notes how late it wakes** | Chosen. Intervals with a collection are left out, so the load has no part in it. An idle worker measures the same, which also tells when it is well |

Each pause of 15 ms or more adds at most 100 ms to a sum that fades in 2 s. A worker is slow at 150 ms and four times the median. So one pause is never enough, however long, and a pause of all machines raises the median first.
The thread costs about 0.6% of a core. The other four signals stay, since each has a cause that this one cannot see. All five now lead to the same response.

## What to do about it

| option | verdict |
| --- | --- |
| Three steps: the lead, then hot objects and clients, then partitions | The design's plan, and not built. A batch of 100 calls needs nearly every owner, and a noisy worker with only partitions still gave 473 to 774 ms. So the first two steps would each cost a pause and miss the target |
| A planned leave | One rule for all sizes of cluster, but it copies a fifth of a worker's data twice, and leaves it with one copy meanwhile |
| **It changes roles with its standbys, and stays a member** | Chosen. Nothing is copied or replayed, either way. Only snapshots and later changes still wait for it |

In a grid every member relays, and before version 17 the roster cannot say who rests. There the same plan drains the generation, and the worker is then dismissed with nothing to replay.

A plan now also waits until each standby that it promotes is whole. That replaced the rule which spared a slow worker with an only copy, and also mends a leave soon after a failover.

## The result

One run each on a quiet host of 32 cores, at 213,000 requests a second, after a warm-up of 25 s and no rehearsal. That build did not yet [hand on hot objects](494-what-outlives-a-generation.md). Each had one change of generation, and its audit passed.

| noise at | the p99 in ms of the second before, and of each second of noise | the longest gap in answers | before this work, from the third second |
| --- | --- | --- | --- |
| the leader | 113; 286, 749, 1,507, 2,539, 2,523, 1,417, 946, 272, 128 | 0.23 s | 897 to 1,335 |
| the hot host | 92; 376, 692, 917, 182, 149, 101, 96, 123, 91 | 0.16 s | 881 to 1,155 |
| another worker | 101; 514, 843, 1,155, 143, 169, 100, 92, 103, 99 | 0.17 s | 473 to 774 |

**The ordinary worker met its target, the hot host missed it by one second, and the leader by six.** The leader's was the first change in those processes' lives, and the compiler took 17.5 µs a sale in that run.

A later build (af130b7f), after a rehearsal and with commits by a majority, was run once with a noisy leader: 60; 372, 1,019, 1,466, 1,531, 385, 70, 62, with a gap of 0.23 s. **That still misses by three seconds.**
We do not have the times of its finding and its claim. On 16 machines they lay 0.3 to 4.4 s apart, the longest under a backlog. The plan waits for its standbys and for two snapshots through the slow worker, while the backlog grows.

So a plan that sheds now drains at once, and does not wait for a quick snapshot. One disturbed run, with no run of the old rule beside it, gave these:

| noise at | % stolen | found, and resting, after | the gap | the p99 of each second of noise |
| --- | --- | --- | --- | --- |
| the leader | 15 | 0.7 and 1.7 s | 0.59 s | spoilt by an earlier backlog |
| the hot host | 10 | 1.0 and 1.4 s | 0.22 s | 877, 2,310, 1,327, 766, 506, 309 |
| another worker | 4 | 0.5 and 0.8 s | 0.08 s | 1,671, 639, 203, 63, 61 |

The rest now begins within two seconds. What follows is the backlog, which drains only as fast as the peak exceeds the load.

## On 16 machines

A worker whose machine lost 23% of its time was found by its pauses, and rested through an opening that had a p99 of 465 ms. Idle, it looked well. It came back in the middle of the next stage, was found again 4 s later, and needed 4.4 s to shed its work under that backlog.
That stage's p99 was 6.9 s, though a rehearsal on the resting worker had a part in it. **So being well while idle is little evidence.** A worker that has been slow twice now returns to a busy cluster only after 15 minutes. That rule has run only in the simulator.

## What the simulator found

One seed in nine has a noisy worker, and then a second.

- **Rests and dismissals shared one count of repeats.** A rest and then a bad link kept a worker out for 80 s. They are counted apart.
- **A partition whose standby rested too** could get an owner in that standby's zone.
- **Slowness that follows a partition** made two of five rest at once. Now nobody sheds while a resting worker is well, but for pauses.
- **A dismissed worker came back** while its pauses still counted, and was dismissed again at once. It now waits until they have faded.
- **The comparison of round trips** dismissed a resting worker that was merely far away. It now leaves resting workers out. It is the last detector that treats slowness as a crash, and stays since nothing else sees lost packets.

## What is left

- **Steady theft of a machine's time** shows only where it makes pauses, or a slow network. A hot object has stayed on a machine that lost 28% while others lost none. Hosts could be chosen by their machines' stolen time. This machine has none to test that with.
- Nobody rests in a cluster of over 24 workers. Its grid would have to be laid over the working members alone.
- No half-hour without faults was run. The study's test of a noisy leader could not be judged on three cores, where 30% of the calls were late without any noise. With a fifth of its load, 31% were with it.
