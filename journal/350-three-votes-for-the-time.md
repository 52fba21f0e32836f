# Three votes for the time

```sh
mvn -pl verification/simulator -am test -Dtest='ClockTest,WakeTest'
```

**The problem.** The time was the median of the leader and its children in the tree. Above 24 workers those are mostly one row, and a row is on purpose one host ([fleet-1](bugs/fleet-1-one-hosts-clock-sets-the-time.md)).

| option | |
| --- | --- |
| The median of all workers | It ends that case, but one host may have two of three workers, or all of them. It is kept as one of the votes. |
| The median of hosts | A worker cannot know its host: containers on one kernel have addresses of their own. Not built. |
| **The median of the workers', the log nodes' and the last known time** | [A lone worker](112-a-lone-worker-asks-the-log-for-the-time.md) nearly did this already. It is now the only rule, and also carries the time past workers that are behind. |
| Believe any clock that has not jumped | A leader whose clock drifts agrees with its own monotonic clock for ever, and would never be outvoted. Not built. |

**One host may have every node.** Then only the monotonic clock shows a jump, and nothing shows whether the clocks were wrong before it or after it.

| after a jump of every clock | |
| --- | --- |
| Never follow it | A correction of five seconds would leave the time behind for good. |
| Follow it after a quarter of an hour | A clock that nobody mends in that time still wakes a year of timers. |
| **Gain a tenth on real time** | The harm grows only with the length of the fault, and is over as soon after it. A small correction is followed in seconds, and an operator accepts a large one by restarting each worker in turn. |

The bound is a ceiling that never falls. If it followed the clocks down, those that were set back for a moment would take ten times that step to return.
A leader sets it only once the workers and the log nodes agree, so a worker that boots before its clock is set is not held to a wrong time.

**Sleep** stops the JVM's monotonic clock, and `baton dev` on a laptop must not be hours behind each morning. `SleepMeter` reads it from `/proc/uptime`. Without that file every jump counts as sleep, so only the vote is left.
A paused virtual machine shows no sleep. If all workers were paused so, the time lags until it has gained that back or they are restarted.

**A wrong turn.** The leader first broadcast the time every two seconds, so that the next leader of an idle cluster would know it. That made idle clusters send messages, and moved the random draws of every simulation. It now rides on the pings to children.

**Cost.** Nine bytes on such a ping, and about twelve for each worker in a row's health report. The log nodes are asked only while the workers disagree with the known time. No time was measured.
