# Stolen time, and the opening at full size

## The questions

This machine loses no time to other tenants, and cannot hold scale 1. So sixteen real ones must answer these:

1. Does the rehearsal end before the opening, now that it no longer waits 45 s after the loading?
2. Is the steady p99 set by the few machines that lose most time? If they are made to rest, how far does it fall?
3. If the hot event's worker dies once, in the opening's fifth second, how long is the longest wait?

## The run

One run of a86ffafd with `commitByMajority` and the shorter wait, on sixteen workers and three log nodes of four cores. A scratch change let a file make a worker rest.

```sh
bin/baton bench --urls ... --bulk 100 --opening --scale 1 --rate 213000,213000,213000,213000 --seconds 60,30     # seed 66510264370030
```

**The driver's machine lost 44 to 86% of its time, so the latencies say little.** The run was stopped before its audit.

| in the opening's first 38 s | % stolen | Java's cores | sent MB/s |
| --- | --- | --- | --- |
| the hot host | 14 | 2.0: its thread 0.71, the engine 0.40, the encoder 0.38 | 55 |
| the leader | 15 | 1.2 | 53 |
| the other workers | 3 to 26 | 1.0 to 1.5 | 22 to 27 |
| the log nodes | 0 to 1 | 0.5 | 20 to 38 |

## The answers

1. **No, and the wait was the wrong guess.** The loading is 89,000 calls for each worker, which earned only 9 s of it. The first second sold 44,000, and no worker was warm.
   A restart on the same disks, with the rehearsal's log, showed why. **Its script had about 680 calls, where 40,000 were meant.** Each entity took a round trip, and the limit on new keys did not limit their combinations, such as the sections of events.
   So 50 rounds played 32,000 calls, and mostly rehearsed the start of a cluster. Now a call that misses an entity stops, and 500 calls share each fetch. The scan of the stores took another 12 s.
2. **Resting by stolen time would not work here.** Theft moves faster than work can. One machine went from 3% to 45% within a minute, and half of them were over 20% at once.
   And only the first rest is cheap. A second worker's partitions include those whose standby already rests, which must be copied first. Under load that took 14 s, and 60 s for two at once. So no signal for theft was added.
3. Not run, since that driver could not have judged it.
