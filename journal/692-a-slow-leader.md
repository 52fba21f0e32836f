# A slow leader hands the lead on

```sh
mvn -pl verification/simulator -am test -Dtest=SlowInAGridTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

Among 49 machines, the leader's lost over half of its time to other tenants for two minutes, in short pieces. Positions took 28 ms in place of 4, a commit 106 in place of 14, and the median request 170 in place of about 50. The leader was never replaced.

- Its thread ran for 40% of the time. Even if it had been held up for all the rest, that is a ratio of 2.3, and a finding needs about 3.
- A worker's latency is the least of five round trips, which a machine that runs half of the time still gets right.
- [The accounts](581-a-change-must-pay.md) charge every worker alike, though each request waits for the leader about five times.

## The rule

Each member also reports the mean time until its own thread has a ping's answer. For the leader, that is what a request for positions takes, whatever the cause.
It is slow if that is over 10 ms and three times the median for three seconds, and the excess counts five times. It then changes places with the quickest member that is not its neighbour, by a planned change that moves no partition.
If the slowness moves with the lead, handovers become rarer as dismissals do: after 30 s, 60 s, and so on.

| option | why not |
| --- | --- |
| The mean in place of the least, for every worker | Noisy ordinary workers would be dismissed more often, which [cost more than their noise](581-a-change-must-pay.md) |
| The leader's mean against the others' least | It needs no new figure, but any busy cluster would blame its leader |
| The kernel's count of stolen time | It misses a slow network or thread, and only some hypervisors give it |
| Also in a small cluster | There the leader may be the hot host, and merely busy |

In the simulator, a leader whose round trips take 16 ms longer is replaced within 8 s, and stays a member. By the accounts, it would have been dismissed after two minutes.

**The rule has not run on real machines,** and that run recorded no pings. We infer their time from that of the positions. A slow hot host is still judged as any other worker.
