# A resignation that crashed an empty log node

```sh
mvn -pl runtime/log-node -am test -Dtest=ResignationTest
```

**The problem.** [A node on an empty folder stopped](222-checking-both-schedulers.md#an-empty-log-node-crashed) with `Unknown leader endpoints`. Kafka's `EndQuorumEpoch` has a field for the leader's address, but its sender leaves that empty.
The receiver then looks in its list of voters, and an empty node has none until its first fetch. Such a node already waited until a peer served, which only narrowed the window.

| option | why or why not |
| --- | --- |
| Format the folder with a list of voters | Kafka's joining and our check of disks would both believe a list that no log holds. |
| Drop a resignation that does not name this disk as a voter | A copy from just after the formatting can have a vote and no list. |
| **Fill the address in** | `RaftFilter` already has every message in hand, so nothing more is reached by reflection. |

Only the last was built. The test gives a real node peers that only report a status, and sends it the request that Kafka builds. Without the change the node stops with the same message.
