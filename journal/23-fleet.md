# The main job on 128 machines

**Partly superseded.** Its figures are those of the first scheduler, which [deferral replaced](62-deferral.md). [The two side by side](71-two-schedulers.md) has later ones.

**To repeat it:** `bin/baton bench --urls ...` on [several hosts](../benchmarks/README.md#several-hosts). The files in [journal/results/fleet](results/fleet) give the commits and flags.

Every figure here is from one run on rented virtual machines: 4 cores for each worker, with traffic through a
user-space tunnel that uses those cores too. Their processors differ by up to a factor of two. The raw output
is in [journal/results/fleet](results/fleet).

## The hot worker, on 8 machines

The first run (3371be6, scale 0.1) sold 99,679 a second under overload. One worker's engine thread had 1,440
profile samples and the others 450 to 640. We had budgeted 8 µs for a huddled checkout, and it took about 15.
The profile was flat, and mostly cache misses: a quarter was the scheduler's own tables.

| change (all in a946064) | why |
| --- | --- |
| an open-addressed table for the prefix, thrown away whole | a look-up followed four pointers, and commit removed each entry |
| an object that a transaction creates last is not lent to a large huddle | the order and its JSON are then made elsewhere, for one more round |
| a prefix shrinks when chance ties its groups together | shared buyers grow with the square of the batch |

Together: 113,512 a second, and the hot worker's samples fell to 984. We did not measure them one by one.

## 128 machines, scale 1

Loading 140 million entities took 93 s, then 63 s with a fixed heap, then 54 s.

| run | offered | sold a second | p50 | p99 | what happened |
| --- | --- | --- | --- | --- | --- |
| first, 70c0c05, 15 s each, audited | 100,000 | 93,523 | 211 ms | 3,801 ms | a 3 s stall as the hot event moved to another worker |
| | 160,000 | 151,327 | 281 ms | 1,004 ms | |
| | 213,000 | 145,705 | 2,802 ms | 20,054 ms | one eviction, and the backlog never cleared |

Batches of 14,000 took 122 ms and batches of 100,000 took 443 ms. So a batch costs about 70 ms for its 14
rounds, and 3.7 µs for each request, of which the hot worker's engine explains about 2.7. That left a ceiling
near 225,000 requests a second, with no room to catch up after a stall.

### The stalls

Every 5 to 20 s, all sales stopped for one or two seconds. In the first run, 27 healthy workers were evicted as
silent.

1. *"It is the collector."* Wrong. The longest pause was 318 ms. But each heap had stayed small and was
   collected about once a second, and with 128 workers some worker was nearly always paused. A worker's heap
   now starts at its full size.
2. *"Three machines are sick."* Partly. Three had 15 of the 27 evictions, and we replaced them. The stalls stayed.
3. *"The machines freeze."* Not seen: in 15 s under load, no machine overslept by 100 ms,
   and the longest round trip to a neighbour was 258 ms.
4. *"An engine thread blocks on its store."* Not seen: in two samples of every engine thread, none was away from
   its sockets for 400 ms. But neither sample held one of the long stalls, so we added a watchdog that logs it.
5. *"It is TCP."* In the second sample, some machines had unsent bytes for 500 to 870 ms on several connections
   at once. That was already after we had moved the sockets from BBR to CUBIC and cut the least retransmission
   wait to 30 ms (b3bd8fd), so that change is unproven. Stalls were more frequent while a 10 GB base went to the log.

Whatever pauses one machine, lock-step rounds make all 128 wait for it. Evicting that worker does not help,
because a recovery takes as long as the pause. What helps is room to catch up.

### Making room

- **Sending early** (b3bd8fd). The hot worker wrote a whole round's messages and then sent them, so its core and
  its network took turns. It now sends every 4,096 messages. In the next run the seconds between stalls sold
  about 260,000 while draining. That run was stopped early and not audited, and it also had the fixed heap and a
  faster runner, so the gain is not separated.
- **Even queues** (f095482) and **a guess that stops at its horizon**, 11 rounds for 14 (e7130ef).
- **The chooser's price for a round.** It took a round to cost 1,100 units of work at 128 workers, and we
  measured over 10,000. A trial of repair could then have run for hundreds of rounds within its budget.

A second run is no result: the driver failed, and we had already started other load on the same cluster.

## At 8ad4f48

Scale 1, three runs of 60 s at 213,500 requests a second, audited. Loading took 66 s.

| run | sold a second | p50 | p99 | p99.9 | worst second |
| --- | --- | --- | --- | --- | --- |
| 1 | 201,219 | 406 ms | 7,864 ms | 11,076 ms | 0 |
| 2 | 200,853 | 406 ms | 2,556 ms | 4,031 ms | 19,958 |
| 3 | 201,530 | 346 ms | 1,892 ms | 3,179 ms | 6,473 |

The rate is met and the p99 of 1 s is not. Between stalls a second's p99 is 250 to 700 ms, and each stall is now
caught up within a few seconds. In the first run one worker and four of its neighbours accused each other of being
slow, and it was replaced. Up to then the watchdog had logged nothing on any worker, so the engines were not what stalled.
That points at the network between the machines, but we have no proof. Two of the 128 machines never came up
properly, and two others took their places.

Two settings were not the defaults: the heap was touched at the start, since these machines are slow to fault
memory in, and `silenceMillis` was 2,000. The second trades away the 2 s target for a frozen worker.

[The stalls have their own page](32-stalled-paths.md), with the cause and the cure.

## 1,000 workers on 16 machines

They formed one cluster in under a minute, and loaded 7 million entities in 93 s. On the host that we looked at, a worker peaked
at 171 MB (186 MB at most) and held about 200 sockets. 128 workers on the same hosts sold 152,895 a second.

- **First try.** Under checkouts, the hot huddle's host ran out of its 96 MB heap. Replay then gave the same huddle
  to the next worker, which died too. Memory was counted only as a huddle ran, not as it was unpacked. It is now
  charged when the huddle is planned (faf6098). No answer was wrong, but a small heap could take the cluster down.
- **Second try.** The cluster stayed in one generation, but one of 20 measured seconds had nearly all the sales:
  about 2,500 a second, against a target of 76,000. We ran out of time before its audit, and did not kill a worker
  in it. A round took 117 ms with 62 workers on 8 cores, and a batch had to run as many prefixes to fit the heap.
  Every worker also draws the whole huddle plan, which is work in proportion to the batch, a thousand times over.
  The watchdog found engines there more often than anywhere else in the first try.

We had guessed that the plan's cost would not matter, since it is about 10 ns for each visitor. It does once 62
workers share 8 cores and have no optimising compiler. The next thing to try is one planner for each row of the grid.

### Third try

We never built that planner. The slow batches' own lines showed three other things.

- **The driver** gave up on any worker that was silent for a second while another answered. With batches of 3 s that is
  all of them, so it kept sending its requests again. It now allows twice the wait of its newest answer. We found
  this by reading, and did not measure it alone.
- **A status for each tick** listed every member, 40 times a second: 17% of an engine's profile. It is now kept.
- **A round took 90 ms even when nearly empty.** We guessed CPU, and turned the optimising compiler on. The round stayed
  at 90 ms with 41% of the cores idle, which leaves the packets between hosts. Workers are now numbered by address, so a row
  shares a host, and above 256 workers the grid has a third leg: 27 packets for each worker, where there were 62.
  A light round then took about 50 ms, on other machines of the same kind.

| configuration | sold a second | |
| --- | --- | --- |
| two legs, heaps that may grow, optimising compiler, scale 0.5, 200,000 in flight | about 65,000 | unaudited; 300 MB each, and 2 GB for the hot worker |
| three legs, 256 MB each, scale 0.25, 30,000 in flight | 24,957 | audited, after a kill that stopped sales for 7.4 s |
| three legs, heaps that may grow, scale 1, 400,000 loading requests in flight | none | the hosts ran out of memory at 515 MB a worker |

With rounds this dear only a huge batch is quick, and a huge batch needs one worker with room for its huddle. So the
rate and the 256 MB pull against each other.

At 018ab6e, on crowded hosts, they sold 19,227 a second in 200 MB each and survived the leader's death, audited. 128
workers sold 135,588 there, so it was still a miss. [Hubs came next](44-thousand-workers.md).

## At 018ab6e

We started 224 machines for every measurement at once, and got crowded ones. A median of 20% of a worker's busy time
was stolen by its host, where an hour earlier it was 1%. We do not know how much of that was our own doing.

- **Ten minutes** sold 200,975 a second without a stall, a retry or an eviction. But a light round took 20 ms and not 6, and the
  median second had a p99 of 987 ms. So we have no clean measurement at 128 workers of the choice of a huddle's host. Five
  workers had hosted it by the end.
- **Its audit did not finish.** We had allowed three minutes, and at its pace it needed about nine. The driver writes its result only after
  the audit, so we have each second's figures but no overall percentiles. There was no time left to repeat the failovers.
- **There were 49,716 detours,** far more than stalls can explain. Probably a machine that was descheduled answers a probe
  and a ping in either order. Each copies one link's traffic for 0.4 s, which makes under 1% of the links at a time.
- **The fault simulator failed 2 seeds,** both with a worker that stayed out for too long after it was dismissed as slow. With
  the cure (e6c822b), all 100,000 pass.

## The last runs, at 4a84ec7

[Performance](../docs/performance.md) has the figures. The main job sold 203,431 a second at a p99 of 295 ms, eleven failovers were all within their limits, and
the ten minutes were audited at last. The machines were quiet and much code had changed, and we cannot say how much of the gain is due to which.

- **The audit** had needed about nine minutes, and now took 23 s for as many orders. We had planned more drivers. But each of its requests read 20 objects one after
  another, in over 80 rounds. With `--bulk 100` a request names enough keys for the scheduler to bring it its objects, in about six.
- **Snapshots** cannot be judged within one run, since one begins every 0.7 s. We compared on with off on packed machines, and stalls drowned the difference at p99. The median
  was 45% longer with them. The fleet's steadier p99 would have told us more, and we spent its last minutes on the curve instead.
- **The curve ran out of time** before uniform was audited on 8 and 32 workers. We had allowed under three minutes for what needed over four.
- **Our first request for 141 machines was refused,** for want of capacity. Ten minutes later we got 45, and then the rest.
