# Workers that are slow, or half cut off

**To repeat it:** `mvn -pl simulator -am test -Dtest=EvictionTest` in the simulator. `sudo benchmarks/faults/run.py outages` times cuts on real processes.

## The problem

Every batch waits for every worker. Pings are answered by another thread, so a worker whose engine thread crawled was
replaced after 60 s or never. And [the first independent check](26-independent-check-faults.md) found cuts that took 11 to
13 s to resolve, while a lasting cut between two workers stalled the cluster about every 16 s.

## Slowness: what to measure

| option | verdict |
| --- | --- |
| Who finishes each round last | Always the hot object's worker |
| Time for each unit of work | Blames the owner of an object whose method is dear |
| Evict the straggler, and see whether it helps | Evicts a healthy worker at least once |
| **Rates that do not depend on the load, against the median worker's** | Chosen |

Only the last was built. Each member measures windows of 1 s, and the leader compares them (`health.Symptom`):

- **held up:** time in which its engine thread was neither running nor idle, over the time that it ran;
- **a slow processor:** a fixed computation of a few microseconds, but only while the worker is busy;
- **a slow disk:** time in which a snapshot waited for nothing but its disk.

A long transaction is running time, and one pause spoils at most two windows of the four that it takes. A cause can
still follow a partition, as a collector that thrashes on one huge object would. So after a dismissal no other worker
is dismissed for 30 s, and that doubles each time. In the simulator such a cause took at most three workers in 120 s,
and never two at once.

Two wrong guesses showed only on real processes (4 workers, 5,000 requests a second, a busy host):

- **We counted time in `epoll` as idle.** An engine thread that shared its core with two hogs raised p99 from about 40
  to as much as 320 ms, and was not noticed in 20 s, because it lost its time on waking. Linux's own figure for that
  wait is now used too.
- **A probation of 10 s was too short.** The throttled worker came back while still throttled. One that was dismissed
  must now show 2 s without being held up, or wait 160 s.

After both ([output](results/failover/slow-workers.txt)), a worker stopped for 80 ms in every 100 went in 4.2 s,
stayed out, and was back 2.6 s after it got well. The starved thread went in 3.8 s. It came back once while still
starved, since an outsider's thread has little to do, and went again in 4.2 s. The wait before each such trial is four
times the last, from 4 s to 17 minutes. Slow disks and processors were tried only in the simulator.

## Cuts

"Now" is on one host, with real processes and a firewall, three trials each ([output](results/failover/worker-cuts.txt)).
There were four workers, so the split left one. `EvictionTest` has the same with five. None was repeated on separate machines.

| fault | before, on machines | what changed | now |
| --- | --- | --- | --- |
| two workers cannot reach each other | a stall every 16 s | An outsider pings every neighbour that it would have, and asks to join only once all have answered | stalls of 0.2 s or less, and one eviction in 14 s |
| two of five cannot reach the log | 12.6 s, one after the other | When work has waited 0.4 s, everyone asks the log the same question. Those that fail for 2.5 s while others succeed go together | 1.1, 4.4 and 4.4 s |
| the majority is split from the rest and from the log | 11.2 s | The minority knocks while it still waits as members, and then gathers for 0.8 s in place of 2 | 2.4, 4.4 and **15.0 s** |

In the third split the log itself served nobody until the cut healed, 12 s after another of its nodes had been split off.
We did not find out why. At first only a late batch set off the question to the log. But small batches go through the
leader alone, so two workers were still found one after the other, in 6 and 10 s. A late snapshot now sets it off too.

For the pair we could have kept a list of quarrels in the roster. Pinging needs no memory, and also covers a new
machine behind a firewall. The 2.5 s is long because a call to a log node that has just died takes 2 s to fail, and that
must not look like a cut.

A claimant now also leaves out neighbours that have been silent for half the limit, since workers often go together.

**Not solved: 20% of packets lost everywhere** (9.4 s). There is nobody to evict, and each round waits for TCP to send
again. One lossy worker is evicted, and needs ten prompt rounds of pings with every neighbour to return early.

## The simulator

An eighth of the seeds now have a lasting ailment beneath their faults, half of the harmless ones have an overworked
worker, and a quarter have bounds on one worker's queue and piece that are small enough to reach. These are drawn from
a second generator, so each seed kept its kinds of fault and its settings. In 2,000 seeds, 11,191 pieces were capped and
3,477 queues filled. A slow disk led to a dismissal only once, so `EvictionTest` covers that one.

Seed 1299 failed its audit of the standbys, through a mistake in the new ailment: a write of 12 s was still under way
after the time of faults had been declared over. We first made that time last until the write ends. Since
[a review](26-independent-check-faults.md#a-second-reading) only the audit waits for it.
