# Stopping and starting log nodes

```sh
benchmarks/faults/run.py restarts
```

That is the nearest scenario. The figures here come from a scratch script, with all nodes and 400 calls a second on four cores of a host that builds and tests also used. The runs were not alternated.

## A graceful stop

**The aim** was under 0.2 s of silence. Kafka already moves a stopping node's streams, and then has its controller resign. We stopped the nodes in turn, about ten seconds apart, so their successors had only just started.

| build | the longest silence at each stop, in seconds |
| --- | --- |
| before, beside a test | 0.09, 0.40, 0.03, 0.25 |
| a follower's thread for each stream, and 10 ms between its tries | 0.07, 0.30, 0.03, 0.04, 0.21, 0.21 |
| the same, with the folders in memory | 0.05, 0.11, 0.21, 0.07, 0.24 |
| **20 ms between tries, and LZ4 loaded at the start** | 0.04, 0.13, 0.19, 0.06, 0.17, 0.23, 0.06 |

So most stops meet the aim, and not all. Each change removes a wait that Kafka's source shows, but the runs are too few to give each its own gain.

We first blamed the followers' poll of 200 ms, then the disk, and then the collector. A trace of loaded classes showed the rest: a node that has not led since its start links some 290 classes and lambdas while it takes over.
None of the traced silences fell at the change of controller, so we left that last.

## A start of all nodes

Four workers and three log nodes were killed, and started beside loops that kept the same four cores busy. Their files stayed cached.

| | busy loops | first answer, in seconds | processor time of a log node, and of a worker |
| --- | --- | --- | --- |
| without caches | 16 | 40.6 | 15 s, 9 s |
| without caches, while all tests ran too | 8 | 31.0, 31.4, 30.0 | |
| **after `baton aot`,** while all tests ran too | 16 | 17.5, 20.6, 20.2 | 7 s, 4 s |

The time is the JVMs' own start, so the container image now makes the caches. Elsewhere that stays a command, [for the old reasons](73-recovery-time.md#starting).
With several clusters and all tests on those cores, a node on an empty disk took 95 s, and the controller changed again and again. Its timeouts of a second are then too short, but longer ones would slow every failover.
