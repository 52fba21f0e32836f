# Lanes, ports and shards in CI

After [a rest had failed CI](554-a-resting-worker-serves-a-quiet-cluster.md), we read the newer tests of real processes for what else depends on speed. We ran those with several workers three or four at a time on four cores, and stopped a worker now and then for 20 to 200 ms.

| risk | seen | change |
| --- | --- | --- |
| `RehearsalTest` waits for both workers to be warm, but one that rests does not rehearse | Yes: rests of 20, 80 and 320 s in a row, against a limit of 900 s | Its cluster has a `slownessMillis` of 100,000. |
| A test's GET was tried once, and a change of generation gives it a 503 | No | It is repeated, as calls were. |
| A lane had 2,000 ports. One server in their middle left no thousand in a row, and the search had no end | No | A lane has 3,000. |
| `SchedulerPlantedBugsTest` took 15 minutes, and the runner ends a JVM after 30 | No | It runs in four shards, which start before the other tests in memory. |
| `RollingUpgradeTest` counts a call that takes 10 s as failed | Once, with four clusters on four cores. The engine's turns took 300 ms, and Kafka's controller fell behind | None: it is that test's limit. |
| The fault harness waits 150 to 180 s for `/readyz` after each fault, which a third rest in a row outlasts | Yes, in `RealClusterTest` | A resting worker counts as serving while it takes calls. The limits are the same. |
| `baton bench` waits 180 s for `/readyz`, once, at its start | No | None. |

There are eight lanes now, and not ten. That makes room for the ports, and puts a fifth fewer clusters on the cores. We have not measured what it gains, or what it costs in time.

The bugs in layers have 400 seeds again. The latest of the fifteen is caught at seed 78.
