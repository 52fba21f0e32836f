# The check of a log node's disk, as a state machine

```sh
mvn -pl runtime/log-node -am test -Dtest=DiskCheckTest -Dbaton.seeds=1000000
mvn -pl runtime/log-node -am test -Dtest=LostDiskTest -Dbaton.long=true
```

**The problem.** Two mixtures of disks stopped the log with all three nodes up, and only random faults on real processes had found them.

1. A node got its disk back from before it was last emptied, and a second crashed. The old disk believed that it had a vote, so it took the one place for a voter that lags. It could not catch up without a controller, and none could be elected without the crashed node.
   The message and the manual called both disks lost, although one was whole.
2. [The controller came back from before its election](156-checking-the-promises-again.md#an-old-disk-beside-an-empty-one), beside an empty disk. It waited for the others to elect another, which they could not.

The decisions were spread over loops that also slept, asked and wrote files, so no test could try many histories.

**Now** `DiskCheck` takes a round of statuses and returns the next action, and `Admission` carries that out. `DiskCheckTest` puts real checks in front of a model of Kafka's Raft, with its two-step change of voters.
A round is heard one answer at a time, and any node may freeze, crash, or get an empty disk or any earlier copy. After 400 steps all nodes are started, and must serve unless most voters' disks are gone.

## A disk whose vote was replaced

| option | why or why not |
| --- | --- |
| Count it as a voter only if the furthest log lists it, and let it run | That frees the place. But its own log lists it, and so may another old disk's, and those two could elect each other. |
| Let it wait until somebody serves, as an empty disk does | The same, if the controller fails while it is catching up. |
| **Count it so, and give it a new identity before it runs** | No log that lists the old one can get its vote. It keeps its replicas, as after damage to its identity, so no record goes. |

The first two were judged by reasoning. With two such disks the log could have gone on by itself. It asks for `baton trust-disk`, since two disks are then known to be missing, and the third may have lagged.

A node that has forgotten its election now always moves to the next epoch, without a vote in it. It had done so only beside a node that was down.

## What else came to light

- **A loss, with one old disk.** A node kept the mark that it took when it began to wait. Let it pause while the others commit, and let one of them return on a copy that reaches this mark. Both were admitted, and could elect each other.
  A status now carries its node's mark, and a waiting node adopts any higher one of a node that runs. Without that the model loses records; it was not seen on real nodes.
  To take a new mark in each round would be simpler, but over slow links the node that is asked first would always seem to lag.
- **A vote that nobody counted.** Kafka gives a new disk its vote some seconds before the node notes that. The list of voters now decides.

## Where the model was wrong

| seed | it reported | the change to the model |
| --- | --- | --- |
| 8,996 | A lost record. All three disks had forgotten epochs 2 to 4, two used epoch 2 again, and then a copy with a record of the first epoch 2 returned. | No copy returns that knows an epoch which every disk has forgotten. That is [a later folder beside old copies](bugs/log-later-folder-beside-old-copies.md), which is not tolerated. |
| 212,490 | An empty node that formatted itself as a founder, since the one whole disk changed hands during its round. | That is no longer an error by itself. A founder's ID is derived, so its disk is checked like the oldest copy. |

The model has three nodes, and no pledges, damage or streams. `PledgeTest` and `LeadershipTest` have those, each by itself.
