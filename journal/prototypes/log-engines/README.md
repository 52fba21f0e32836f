# The study of log engines

[Spools](../../489-committing-at-a-majority.md) were built from this. It calls them *lanes*, is kept as it was measured against 0.3.1, and is no part of the build.

| | |
| --- | --- |
| `Harness.java`, `On*.java`, `Lanes.java` | One writer against three nodes of Kafka, BookKeeper, Ratis or bare files, with one of them starved, killed or frozen |
| `LanesModel.java` | A seeded model of the nine rules, with one left out at a time |
| `LaneDisks.java` | What becomes of a partition with one replica on old, empty and damaged disks |
| `timing-only.patch`, `whole-cluster.sh` | Baton with no fencing or recovery, to time the idea |
| [results](results/medians.txt) | Five cores, loopback, and one disk that other work kept busy |

```sh
./rounds.sh OnKafka | BATON=BUILT_CLONE ./run.sh OnKafka    # or OnRatis, OnPlainFiles
./rounds.sh OnBookKeeper | NODE_SETTINGS=flushInterval=100 ./run.sh OnBookKeeper
BATON=BUILT_CLONE ./run.sh LaneDisks
java LanesModel.java 30000
```
