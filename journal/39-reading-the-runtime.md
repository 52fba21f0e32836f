# Three stalls, and a reading of the runtime

**To repeat it:** There is no command for the reading. `mvn -pl engine -am test -Dtest=RestoreTest` covers the restore that started again.

The independent checks left three stalls unexplained: 15 s in a split, 47 s after all workers were wiped and a log node was
killed, and 15 to 21 s after power loss on all nodes. We read the server, the command line and `engine.cluster` with those in
mind. We found no way to a wrong answer, and three things that cost time. None of the three stalls was reproduced, so each
link to one is a guess. The host was busy throughout.

## A log node that came back slowly from a cut

Workers give up on a connection attempt after 0.7 s, but the log nodes still had Kafka's 10 to 30 s. TCP backs off within one
attempt, so after a cut heals a log node can stay away for seconds. If another is split off then, nobody has a majority.

Nine splits 12 s apart, as in the stall, cost 4.0 to 7.6 s. So we put them 2 s apart
([output](results/failover/splits.txt)).

| an attempt lasts | from the split to a new controller, where one was needed | stalls in nine splits |
| --- | --- | --- |
| 10 to 30 s | 4.7, 5.1, 1.2, 4.5, 1.5 and 4.9 s | 3.9 to 9.5 s |
| **1 s** | 1.3, 1.3, 1.1, 1.6, 1.2 and 1.3 s | 4.6 to 8.5 s, on a much busier host |

The elections are clearly quicker, and the stalls are not. In this test the larger side of the workers also loses the log, so
the lone worker must knock, wait 2 s and gather. If the log is still failing over when it first knocks, it knocks again as an
outsider, which cost 3 s more in the 7.6 s stall. We left that.

## A restore that started again

A restore was one job. One failed read, as when a log node dies, threw away all that it had read. The worker also counted as
unable to use the log until the whole restore had ended, and after 6 s of that it stepped aside, though the log was answering.
With all workers wiped, that can strike them all at once.

Now each 8 MB is a step (`RestoreLane`). A failed step is taken again, and one that succeeds ends the trouble. We first thought
of letting the partitions go between attempts. But another restore could then write an older base over them, and the first would
resume on top of it and stamp a wrong state. So a restore keeps its partitions until it ends or is dropped. `RestoreTest` fails on
the old code; the simulator had missed it, since its restores fit one step. Not measured on real processes.

## A blackout that brought back trimmed manifests

Kafka writes down where each stream starts once a minute. After a blackout the control stream therefore began up to a minute
earlier, and every worker reads all of it, more than once. Small batches now travel in their manifests, which made that more.
Kafka now writes it down every 2 s.

With 3 workers at 2,500 requests a second, we killed every node after 50 to 55 s.

| written down every | records to read | from the last log node's serving to the claim |
| --- | --- | --- |
| 60 s | 15,185, 2,291 and 3,410: all there had been | about 1.6, 2.4 and 2.0 s |
| **2 s** | 309 and 1,358 | 3.0 and 2.2 s |

So we guessed wrong: at this size it saves no time that we could see. We kept it, since it bounds the reading. Over half of each
restart (6.7 to 14.5 s in all) passed before the log nodes served. The slower blackouts on separate machines remain unexplained.
