# Failover: quick, without throwing out the healthy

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

## Not solved

Two workers that cannot reach each other, while both reach the leader, are parted again each time the
evicted one returns. Its wait doubles up to 16 s, so a lasting cut of that kind costs a stall about that often.
