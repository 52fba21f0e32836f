# Taking seconds out of a recovery

**To repeat it:** `sudo benchmarks/faults/run.py outages`, `benchmarks/faults/run.py restarts` and `benchmarks/faults/LogFailover.java`, on one host.

## The problem

[On separate machines](71-two-schedulers.md#faults-on-separate-machines), sales resumed 2.3 s after four of twelve workers were cut off, 6.65 s after
a log node went with them, and 9.65 s after a power loss. The workers' output of the first and the last gave these steps.

| four workers cut off | s | a power loss | s |
| --- | --- | --- | --- |
| the silence, and the claim | 0.9 | until the log nodes served, from their launch | 3.2 |
| fetching 43 partitions each, from 7 MB | 0.55 to 1.1 | two workers that compiled for 2 s, and then took 1.5 and 1.8 s to connect | 3.1 more |
| the replay | 0.35 | loading the code and the replay; the first batch | 1.3; 0.7 |

Everything below was measured with all nodes on four cores of a host that other work kept busy. It shows what changed, and is no measure of
separate machines. [The raw output](results/failover/recovery/) has the commands.

## A log node that goes with the workers

`LogFailover.java` freezes a log node, and then claims, reads every stream and appends to each, as a recovering worker does. Four trials of each:

| | the claim | and the reads | and the appends |
| --- | --- | --- | --- |
| the controller, before | 1.5 to 3.1 s | 1.8 to 3.1 s | 2.5 to **6.7 s** |
| after | 1.05 to 1.6 s | 1.2 to 1.7 s | 1.4 to 1.8 s |
| another node, before | 0.9 to 2.0 s | 0.9 to 2.1 s | 1.0 to **4.2 s** |
| after | 0.9 to 1.2 s | 1.1 to 1.3 s | 1.2 to 1.4 s |

**Most of it was not Kafka's failover, but each client finding out about it.** A worker has three producers and several consumers. One that was idle
still believes in the dead leader, and waits 0.5 to 1.5 s for it, and then for a connection. They do that one after another.

| option | |
| --- | --- |
| shorter timeouts | Not tried. A busy log would fail appends that are only slow. |
| `metadata.max.age.ms` of a quarter second | Not tried. Every client of every worker would poll for ever, and a third of the polls would go to the dead node. |
| a producer and a consumer of our own, on one view of the leaders | Not built. It is the most code, and the most risk. |
| **replace all the clients once any late call has led to the news** | Built. The roll call that a late call starts was there already. It acts at most once for each election (`Failovers`). |

The first version missed the news for a second in one run, because its thread was waiting for the dead controller to move some leaders. It now goes on asking meanwhile.
The same run showed a worker that blamed a log node just after its own cut had healed, and `Diversion` no longer counts calls that were missed during such a cut.

**A new controller gives the old one's broker a new session of 1 s,** though it was elected because that node had been silent for as long. It now asks that node once more,
and fences it if no answer comes in 0.1 s (`Takeover`). Fencing loses nothing, and a live broker undoes it with its next heartbeat.

Under 6,000 requests a second, **the loss of the controller with some workers still misses 2 s:** 2.95 and 2.64 s, against 2.59 s in the one run before.
Kafka's election took 1.8 and 1.6 s of that, where other runs had 1.2. We did not shorten its timeouts. A one-way cut of the leader took 1.10 s, before and after.

## Fetching partitions that lost both copies

A restore read, decoded and wrote in one thread. While the cluster waits, four steps are now fetched ahead of the one that is written.
**Wrong guess: that this would halve it.** A wiped worker's 41 MB took 1.8 to 2.2 s in place of 2.1 to 2.8, in three runs each, and a profile has the store's
writes at three times the fetches. On loopback a read costs little, so separate machines should gain more, which is not measured. Zones avoid this fetch altogether.

## New standbys

They now rest for twice as long as each step took, unless a join or a leave waits for them. Catching up afterwards is not paced, since it must outrun the traffic.
Four workers at 16,000 a second, one killed, in turn:

| | p99 in the second, third and fourth seconds, in ms | normal after |
| --- | --- | --- |
| unpaced | 191, 272, 115; 274, 230, 151; 256, 240, 99 | 6, 3 and 3 s |
| paced | 192, 134, 79; 164, 166, 142; 123, 70, 51 | 2, 4 and 1 s |

The price is a longer time without a standby, such as 5.5 s for 37 MB. And a small rise lasts longer: at 6,000 a second, p99 was 35 to 140 ms for the 7 s of the fetch
where it had been 28, and two of three such runs did not count as normal within their 10 s.

## Starting

| three workers and three log nodes, killed and started on their data | until all serve | CPU |
| --- | --- | --- |
| before | 11.4 to 12.7 s | 45 to 50 s |
| the compiled application is kept, and connecting does not hold up the start | 9.8 to 10.8 s | 38 to 41 s |
| and after `baton aot` | 5.4 to 5.9 s | 21 to 24 s |

With a restart of everything under 6,000 requests a second, sales resumed after 13.4, 12.4 and 9.4 s, in one run each. `cluster up` always kept the compiled jar, so the second gains little there.
An outsider also loads the log's code as soon as it has read its name, which cut the time from the roster to serving from 0.85 to 0.3 s in those runs.

A JVM writes its cache only when it ends in an orderly way, and the cache fits only the very jars that it was made from. So it cannot come with a release, nor from a node that loses power.
Making it in the background at the first start would take two minutes of CPU from a cluster that has just begun to serve. It is a command of its own, and trains on the application of `baton new`.

**The cache does not make the backlog drain at 80% of the peak.** It holds classes and profiles but no compiled code, and nothing of the application. Sales took four to five seconds
to get up to speed, with it or without. Whether its profiles change the peak is not measured.

Left alone: a restarted broker seems to wait for its earlier self's session of 1 s. Keeping its incarnation ID would hide the crash from Kafka, which must know of it.

## Starts that seemed to hang

Three runs on nine fresh machines had printed nothing within their minute. Their own records show that all workers were ready in each, since the driver had begun. The run of `onsale`
even has its result there, 97,378 answers a second, which was lost in a pipe when its time ran out. The other two were of the first version, and we do not know what held their driver up. The runs that
said "not ready" and whose output was kept had a wrong path as `--app`, and the workers had said so and stopped. `run.py restarts --fresh` then made 39 starts, 19 of them of twelve nodes at once and 20 in a random order with pauses. None hung.

## Regression seeds

Seeds 3940 and 989 of the fault simulator now pass with their fixes taken out, so they pin nothing. `StandingTest` fails without the fix for the first, and `JoinTest`, `CatchUpTest` and
`WakeTest` without those for the second. `JoinTest` now also fails if a worker that is warm early is told of no more snapshots.
