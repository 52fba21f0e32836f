# Failover: quick, without throwing out the healthy

**Partly superseded.** [Slow workers](31-slow-and-half-cut-workers.md), [outages](60-outages.md) and [recovery time](73-recovery-time.md) changed the rules and the times.

**To repeat it:** `benchmarks/failover.sh RATE REPEATS`.

## The problem

Every batch waits for every worker, so one silent worker stops all sales, and the target is 2 s. But a
worker in a long transaction is silent too, and each wrong eviction costs a recovery.

## Decisions

- **One remedy for everything.** A death, a lost message, a join and a deploy all end the generation. There
  is no retransmission, so a broken connection costs a replay. In return there is one recovery path, and
  the simulator takes it about nine times in each seed.
- **Pings are answered off the worker's thread,** and timeouts count only time in which the observer was
  itself ticking. A refused connection needs no timeout at all.
- **No roll call after a failure.** The claimant goes on with the last roster less the accused. If more have
  died, that takes another timeout.
- **Being able to reach the log is not enough to lead.** A worker cut off from its peers would claim, evict
  them all, be deposed, and claim again. So a member claims only if it reaches half of its neighbours.
  Anyone else appends a knock, which a live leader answers in the log, and claims only if none comes. A
  lone survivor therefore still takes over, a few seconds later.
- **Slowness is judged by round trips, against the other links.** Busy time would always blame the hot
  event's worker. This catches a slow network or a starved process, and a late delta catches a slow disk.
  A worker that is prompt on the network and slow only in its own thread is replaced only when it has taken
  nothing in for 60 s.
- **A new process first gets an eighth of a share,** for 6 s, if the cluster is busy. In one run a replay
  of 32,768 requests took 5 s just after a new JVM had taken a full share, against 1.2 s for 19,569
  without it. The machine had a load of about 70 on 32 cores, so that is a hint and no more. It costs a
  second pause; `--set rampMillis=0` turns it off.

## Measurements

Four workers and three log nodes on one 32-core host that was busy with other work throughout (load 35 to
70). These are single runs, far below peak, and not the figures that the targets ask for.

| run | fault | stall |
| --- | --- | --- |
| 667 requests/s | a worker killed and wiped | 0.19 s |
| | a worker frozen | 1.19 s |
| | a worker killed, and back on an old disk | 1.91 s |
| | a log node killed, wiped, or on an old disk | 1.00, 1.11, 1.56 s |
| 8,000/s | the hot worker killed with its disk | 0.55 s; p99 back to normal in 2.0 s |
| 8,000/s | a worker killed | worst second's p99 0.74 s |
| | its new process joins, and later takes a full share | p99 0.66 s, then 0.23 s; no request retried |
| | a worker frozen | p99 1.26 s |
| 25,000/s, which saturated the busy host | a worker killed | serving again in 1.3 s, but the backlog never cleared |

With 26 workers, which use a tree of two levels, a kill stalled 750 requests/s for 1.95 s
and a freeze for 1.49 s, on the same busy host. 1,000 workers have been run only in the simulator, for one
seed, in which they formed and came through two joins and an old disk.

## At 70% of peak

The first five freezes of the hot worker at that load all missed: none got its p99 back, and in four the
worst stall, of 2 to 4 s, came about 12 to 15 s **after** the fault. [The numbers](results/failover/README.md).

- **Wrong guess: the disk.** New standbys write a gigabyte then, and the log syncs to the same disk. But
  in a stall one engine thread was running and the others were idle.
- **A policy's trial.** Each generation has a new scheduler, which tries another policy after 16 batches.
  With a backlog that is a full batch, and the budget is checked only between rounds. The hot worker had
  60,000 retractions against 500 on the others. A trial now takes at most 4,096 transactions.
- **The first batch was a full one,** so clients heard nothing for still longer, and some hung up and sent
  again: about 77,000 duplicates ran in one run, of which 8,000 were the workers' own requeues. A generation's
  first batch is now an eighth of a full one, and each next one may double.
- **New standbys** now wait until the backlog is under one batch, for at most 8 s. The price is a longer
  time in which a second death needs a restore from the log.

The three went in together and the host's load changed meanwhile, so their separate worth is not measured.
The late stalls did not come back in the next five freezes.

`--fault kill:hot` could also pick the worker that ran the hot object's huddle instead of its owner. The
hottest keys are now counted before anything is lent.

## On a machine of its own

With `benchmarks/failover.sh` and the workers' own timings, at 115,000 and 140,000 requests a second
([the numbers](results/failover/README.md)). From the first suspicion:

| step | took |
| --- | --- |
| the claim | 0.01 to 0.10 s |
| the replay, of 14,000 to 107,000 requests | 0.2 to 0.95 s |
| the backlog, in full batches at about 160,000 and 200,000 a second | 1 to 4 s |
| new standbys, during which a full batch takes 250 to 300 ms in place of 150 | about 2 s |

Replay is little faster than the traffic was, and at 70% of peak each second of stall takes over two more to drain.
What we changed:

- **The trial was still there.** Capped at 4,096 transactions, it took 248 to 625 ms and 33 to 45 rounds, at the sixteenth
  batch, in all six recoveries that had a long backlog. The leader now hands its last chooser's lessons to the new
  generation, which makes no trial for 128 prefixes. None of the next six showed one. It also spares an application
  whose best policy is not the first from recovering under the wrong one.
- **Replay joined batches up to four full ones.** Chance ties so many into one huddle. It now stops at half of one.
  That rests on a busy host's run, where 32,768 requests mostly took 20 to 86 rounds and 8,192 took 10. Not timed on its own.
- **Survivors keep their places in the grid,** and the last fills the gap. Before, all those after the victim moved up
  by one, and needed new connections. This matters only above 24 workers, and is not measured.
- **The producer for claims** is made at the start. A first claim took 120 to 150 ms on a busy host, and a later one 30.
- **A base waits for the backlog,** as new standbys do. Not measured.

## Not solved

**With little spare capacity the backlog outlasts 10 s.** In both runs in which the machine was short of processors,
p99 after `kill:hot` had not come back 16 s later. New standbys all fill at once, which takes about 40% of the capacity,
and a worker starts on that as soon as its own queue has been short for an instant. Pacing them, or a shorter time
between snapshots, would be next. Neither was tried. The guess's horizon is not handed on either, so a replay's first
prefix takes 13 to 15 rounds in place of 8.

**A worker that has rejoined is nobody's standby,** so after the next failure it fills about three times as many
partitions as the others, and finishes 5 to 9 s later.

**A log node that freezes just after a blackout can stall calls for the whole freeze.** We saw it again, once
in 7 freezes among blackouts: 6.2 s, from a freeze 0.5 s after the workers began to serve. No worker
reported a failed append, and we have not found the cause. Without blackouts, the worst of 28 kills and
freezes at 1,000 a second was 2.85 s. [A later hunt](36-log-node-trouble.md#a-freeze-just-after-a-blackout) has more.

Cuts between two workers, and workers that are slow only in their own thread, were solved
[later](31-slow-and-half-cut-workers.md).
