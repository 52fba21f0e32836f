# A storm that took every copy of a record

[The independent check](results/promise-checks/README.md) ran twice more on 405ccb3f, and one run lost acknowledged requests. A model that wrote neither the log nodes nor the check examined its record.

| plan | seed | cores | request IDs | held | broken |
| --- | --- | --- | --- | --- | --- |
| [default](results/promise-checks/default-15038.txt) | 15038 | 14 | 712,948 | 76 | none |
| [storm](results/promise-checks/storm-9981.txt) | 9981 | 12 | 101,756 | 41 | **P8 only-time, P67 no-crash, P86 feed-complete** |
| [storm](results/promise-checks/storm-9981-guarded.txt), with the guard below | 9981 | 5, shared | 25,715 | 52 | none |

A seed does not fix the timing. The last run never chose two log disks at once, so it says nothing about the failure.

## What happened

| second | |
| --- | --- |
| 9.2 | The check copies log node 0's disk. |
| 189.0 | It kills node 2, whose Kafka does not run again before the loss. Nodes 0 and 1 go on. |
| 195.2 | It copies node 1's disk. Clients have been answered up to position 141,972. |
| 195.9 | They have been answered up to 142,796, and snapshot 98 is committed. Nodes 0 and 1 lose power, and both disks are overwritten with their copies. |
| 199.8 | Both start. Node 0 finds that its disk has no vote, node 2 that it is behind, and node 1 leads. |
| 205.6 | The two workers that had been serving stop, since the control stream has gone back from offset 3,525 to 3,490. The other two wait on their objection. Nobody serves again. |

So no log disk that was left had the last 0.6 s. That follows from the times and offsets; the check does not keep the disks. Two workers kept snapshot 98, which ends at position 142,399.
The judge's "held" for P1 means only that nothing was served afterwards.

**Could the nodes have known?** No. Had the power failed at 195.2, and only node 0 got an old disk, the three disks would be the same, and that case must serve.
Node 2 knew that it was behind, but not how far. Pledges are kept in memory, and both holders lost power; on a disk they would have gone back with it.

**Is it new?** No. In 85fa863e too, `RejoinCheck.admits` lets in the furthest disk and then the better of the other two, which are nodes 1 and 2. We read that, and did not run it.

## The check was wrong

Its guard says that one log node at a time may be without its records, and allows a second once the first is in sync. But it asked that of node 0 after choosing it and before killing it.

| option | why or why not |
| --- | --- |
| Have the log wait whenever one disk is old and another lags | One lost disk would then need an operator. It saves no record, and two recent copies would still pass. |
| Let a strike take only one log disk | That is weaker. At 91.7 this run took two while the third was whole, and served again. |
| **Take two, unless the third lacks a record that two disks hold** | The rig reads the segment files once the victims have stopped. Otherwise it kills the same nodes, and takes one disk. |

The judge, the limits, the load and the random draws are unchanged. Two strikers can also no longer each choose a log disk in the moment before the first kill.
A scripted run met both outcomes of the new guard, once with the third node down and once with it whole, and broke no promise.

The guarantees said that a disk may be old "even while another node lags or has an old disk too". That is true of either, and could be read as both. They now say what the third must have.
