# Where the time goes on sixteen machines

## The questions

One host has no round trips, no dear packets and no machine that is slower than the rest, and it cannot hold scale 1 beside its log. So it cannot answer these:

1. At scale 1 and 200,000 sales a second, how much of each machine's time is computing, sending, disk and waiting?
2. Which machines are the last, and why?
3. How does the opening go where each worker has cores to spare for its compiler? It has never been measured there.
4. What bounds the peak there?

## The method

All runs are of 6fff2279, which is 0.3.1 on this path: sixteen workers and three log nodes of four cores each, and a driver of eight. The round trip was 2 ms, through tunnels.
`benchmarks/machine_time.py` read each machine's counters once a second. [Its tables](results/speed/machine-time-6fff2279.md) have every machine. Both audits passed.

```sh
bin/baton bench --urls ... --bulk 100 --in-flight 200000 --opening --scale 1 --rate 213000,213000,700000 --seconds 50,60,15     # seed 58854061080117
bin/baton bench --urls ... --bulk 100 --in-flight 200000 --warmup 45 --scale 0.2 --rate 213000,600000,100 --seconds 40,15,5     # seed 106927499852553
```

**These machines were far noisier than those of journal 144.** Workers lost 0 to 50% of their time to other tenants, and in the first command one log node lost 48 to 60%. It was replaced for the second. Each figure is one run, and the opening had 50 s, not 60.

## The table

| phase, at scale 1 | took | the limit | half, 90% and all of the workers were done after | up to then, a usual worker's time | why the last were last |
| --- | --- | --- | --- | --- | --- |
| start | 9.5 s | 1 s, a JVM's start | 9.3, 9.5, 9.5 s | not recorded; they wait for the log and for `init` | no tail |
| loading 140 million objects | 86 s | 10 s | 86, 87, 87 s | 35% computing, 18% kernel, 12% stolen, 35% idle; the disk 2% busy | no tail, since one window feeds all. Two workers were dismissed as slow |
| the opening, until the JIT takes under 0.3 cores | 24 s | 0 s, if it is done before | 16, 19, 24 s | 50% computing, of which the JIT is over half; 18% kernel, 9% stolen, 20% idle | the hot host has the most code to compile, and the least room for it |
| a minute at 213,000 | 187,514 sold a second, and a growing backlog | 740,000 | all end together | 24% computing, 20% kernel, 17% stolen, 39% idle; the disk 2% busy; 35 MB/s sent | all wait for the slowest log node and the hot host |

| one request | typical | the slowest 1% | the limit | its mean waits, in ms |
| --- | --- | --- | --- | --- |
| in the opening | 8.9 s | unanswered | 7 ms | admission 700, commit 104; the rest is in the driver's queue |
| at 213,000, scale 1 | 1.8 s | unanswered | 7 ms | admission 160, result 140, commit 196 |
| at 213,000, scale 0.2, with a better log node | 1.8 s | 3.9 s | 7 ms | admission 140, result 157, commit 38 |
| alone | 31 ms hot, 41 cold | 104 and 285 ms | 7 ms | not recorded |

The limits are estimates. A sale needs 9 µs of processor (the benchmarks' page), and the hot event's thread allows 740,000 a second.
A request needs three round trips and one sync: the client's, the way from its origin through the owners to the host, and the way through two log nodes back to the origin. Loading needs about 4.5 µs an object, on 64 cores.

## What it says

**The machines mostly wait.** Even overloaded, a usual worker is idle for 40% of its time, and Java uses 1.2 of its four cores. So the cure is in how they coordinate, and less in what each computes.

1. **The slowest log node sets every commit.** With 59% of one's time stolen, a commit took 196 ms, and with 16% it took 38. That node led no stream, but an append waits for all three. This is the case for committing at a majority.
2. **The hot host's machine bounds the peak,** at 223,000 to 280,000 a second. Its engine, host and encoder threads take half a core each, and the tunnel another, so they wait for a processor 27 to 39% of the time.
   It sends 84 to 92 MB/s, which is 1.1 kB for each hot sale. In the second command it lay for half of the time on a machine that lost 28%, and moved only after 20 s.
3. **Cold requests queue behind hot ones.** A cold host answers in 25 ms, and a hot one in 200 to 400, yet both kinds have the same latency. Every origin holds calls for 100 to 200 ms before it admits them.
4. **Bytes are dear.** The workers send 2.9 kB for each sale, and what is not Java, mostly the tunnel, takes 0.7 to 0.9 cores on each.
5. **Dismissing a slow worker costs more than it saves.** The first command had four dismissals in five minutes, all for `slow_network`. Sales stopped for 0.7 to 3.7 s at each, for the replay, and the worker came back 30 to 75 s later.
6. **A collector's pause counts as a death.** In the opening's 33rd second the hot host's collector paused it for about a second, on a machine that then lost 43% of its time. It was replaced, and sales stopped for 4 s.
7. **Spare cores do not cure the opening.** Each worker's compiler had a core to itself, and still took 16 s.

We had guessed that the opening would be much better here than on one host, and that workers would be busy at the peak. Both were wrong.

The driver's own summary of these runs was all zeros, since it did not send the admin token to `/metrics`.

## The next questions

The rehearsal, spools, resting and the shorter way to a host were each built on one host, where noise is a signal that stops a process. Stolen time is continuous, and packets are dear. So:

1. Does the opening keep up at scale 1, where the stores are large and the loading leaves little time to rehearse?
2. Do spools hide a log node that loses much of its time?
3. Do the right workers rest, and does that gain more than it costs?

## After the first changes

This is one run of 735f192b with `commitByMajority`, on other machines of the same kind, which lost 1 to 38% of their time. [Its tables](results/speed/machine-time-735f192b.md) have every machine, and its audit passed.
The step came 150 s after the start, not 120, since the loading took 62 s of those.

```sh
bin/baton bench --urls ... --bulk 100 --opening --idle 150 --scale 1 --rate 213000,213000,600000,100 --seconds 60,40,12,5     # seed 64492840517120
```

| | sold a second | typical | the slowest 1% | mean waits, in ms | a usual worker's time |
| --- | --- | --- | --- | --- | --- |
| the opening's minute | 200,388; it keeps up from second 2 | 53 ms cold, 63 hot | 465 ms; 66 to 354 in each second from the tenth | travel 19, positions 10, run 6, commit 11 | 22% computing, 21% kernel, 5% stolen, 52% idle; 22 MB/s sent |
| the next 40 s | 200,513 | 0.6 to 0.8 s | 6.9 s | admission 696, at the host 85 | 27% computing, 20% kernel, 44% idle |
| 600,000 offered | 287,987 | overloaded | | at the host 143, commit 43 | the hot host's machine is 18% idle |
| alone | | 16 ms hot, 27 cold | 35 and 61 ms | travel 9, commit 6 | |

1. **The opening keeps up,** though workers needed 46 to 75 s to rehearse, and not all had ended.
2. **Spools hide a slow log node.** One lost 27% of its time, and an append to all three took 95 ms, while a commit took 11.
3. **The right worker rested, and its return cost more than its slowness.** It lost 23% of its time throughout. It came back when its rest had run out, was as slow as before, and rested again 9 s later. The hot event moved to another host, and the backlog lasted 30 s.
4. **That resting worker took itself for quiet, and rehearsed.** It asked every busy member to scan its store, which took 0.2 cores on each.
5. **Refused calls starved in the backlog.** One buyer was overtaken by 13 s.

The last three were then worked on, and none of them had shown on one host.

## The last questions

1. Do the mends of those three faults hold, through two minutes at the full rate?
2. What do the same machines give without `commitByMajority`, which is the default, and with 0.3.1?
3. If the hot event's worker dies in the opening's fifth second, how long is the longest wait?

## The answers, at 61a31da4

These are single runs on a third set of machines, which lost 1 to 37% of their time. Every audit passed. The first has [its tables](results/speed/machine-time-61a31da4.md). Those of the other three were too large to fetch, and were lost with the machines.

```sh
bin/baton bench --urls ... --bulk 100 --opening --scale 1 --rate 213000,213000,600000,100 --seconds 60,60,12,5
bin/baton bench --urls ... --bulk 100 --scale 0.1 --warmup 35 --in-flight 200000 --rate 213000,500000,100 --seconds 25,12,4
bin/baton bench --urls ... --bulk 100 --opening --scale 0.1 --rate 213000 --seconds 25 --fault outside@4
```

| | at 213,000: sold; hot p50 and p99 in ms | overloaded: sold | alone: hot and cold p50 |
| --- | --- | --- | --- |
| scale 1, with spools: the opening, 120 s after the start | keeps up from second 3; the minute's p99 is 2,023, and 1,106 at worst from the tenth second | | |
| its next minute | 200,882; 105 and 266, with no retry | 299,661 | 17 and 24 |
| scale 0.1, the defaults | 200,870; 87 and 287 | 322,186 | 19 and 29 |
| scale 0.1, 0.3.1 | 206,298; 94 and 889 | 312,793 | 23 and 31 |

1. **The mends held.** One worker rested from the opening's seventh second to the end, did not rehearse, and the second minute had no collapse. Changing to that rest cost about a second of sales.
2. **At scale 1 the rehearsal does not end within the two minutes.** The loading took 59 s of them, and no worker was warm at the step. The first second sold 32,000. At scale 0.1 it sold 178,000, and the third second's p99 was 92 ms.
3. **A leader that steadily loses time sets every commit.** It lost 24%, and sent 51 MB/s through its tunnel. A commit took 43 ms, against 11 on the machines before, though the log nodes were quiet. It never rested.
4. **The peak is what it was.** The hot host still bounds it, with its calls waiting 135 ms there.
5. **The run with a kill does not answer its question.** The script ran on every worker, and killed each one that came to host the hot event, about five in 25 s by the memory that was left.
   After the first kill the p99 of the next seconds' arrivals was 1,122, 1,188, 819 and 586 ms. After the second the cluster never caught up, and the later kills left no time to.

## What stands in the way

| target on sixteen machines | best so far | the obstacle, and its measurement |
| --- | --- | --- |
| a p99 of 100 ms at 200,000 | 66 to 354 in each second; 266 over a minute | Waiting: usual workers are half idle. Travel takes 19 ms and positions 10 to 14, where the round trips need 2 each, since turns are paced for dear packets. Stolen time at the leader or the hot host adds the rest. |
| a peak of 600,000 | 322,000 | The hot host's machine: 8 µs on its host's thread, 5 to 7 on its encoder and 5 on its engine for each hot sale, and the tunnel beside them, on four cores. |
| the opening's p99 of 500 ms | 465 after 150 s; 2,023 after 120 | The rehearsal needs 46 to 75 quiet seconds. |
