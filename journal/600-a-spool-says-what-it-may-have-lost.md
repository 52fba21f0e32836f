# A spool says what it may have lost

```sh
mvn -pl runtime/log-node -am test -Dtest='SpoolsOnKafkaTest,SpoolRepairTest'
mvn -pl verification/simulator -am test -Dtest='SpoolsTest,SpoolSimulationTest'
```

**The problem.** An independent test of the log found three losses and three stalls, all from [spools](489-committing-at-a-majority.md). They had two causes.
A reader knew one thing of a spool, Kafka's leader epoch, and that rises for a restart and for a mere fencing alike. And "both spools were read" was taken for "one of them is sound".

## Who decides to wait

| option | |
| --- | --- |
| Count spools in the log nodes' cuts, lost copies and mending | Those compare offsets, which differ from spool to spool. A log node also cannot tell whether its spool matters: after an orderly stop none is listed, and a living leader has the commits in memory. So the log would wait where nothing can be lost |
| Retire spools | A dead log node would again stop replies for 1.5 s, and a noisy one would set the p99 |
| **Each spool says what it may lack, and the takeover decides** | It already reasons pair by pair, and knows what is listed |

## How a spool says it

| option | |
| --- | --- |
| The status port | It answers even while the broker is stopped. But a backup has no peer's certificate, and a worker behind a proxy may not reach it, so safety would have needed a second way |
| **A record in the spool** (`SpoolNote`) | Whoever may read the spool gets it. A trim removes it just when it no longer matters. Its value is a seal, and the note is in the key, so workers of 0.4.0 skip it and no cluster version is needed |

A note has the epoch in which it was written, the first epoch of this run of the process, and the loss. A spool with no note counts as it did before, so log nodes of 0.4.0 can still be read, with their faults.

## The rules

- **A start judges its spool before the broker runs.** It may have lost records if its files are missing, if an untrimmed offset is not among its sound batches, or if the disk lacks over 2 s of the controller's ticks during which its node was in sync. The finding is on disk before the signs of it go (`SpoolDoubts`).
- **A loss is per pair.** A node gets back what it committed with a peer by copying that peer, unless the peer says the same of it. So disks can still be replaced in turn with no worker up, and a node that started while a peer was down stays in doubt for that pair alone.
- **One bad last record is what a power loss leaves.** Two of those make no wait. One beside an empty disk does, as for a stream.
- **`baton trust-disk` on any node with a spool accepts the loss,** so the steps for two lost disks are as before.
- **A node notes each change of epoch within its run.** That tells a fencing from a restart. The note also takes an offset, so a fenced spool seals itself, and is read as a follower is.
- **A leader that steps down appends its tail to the spools,** with a mark of its end. A message to the winner would have needed a cluster version and up to 32 MB between workers, and would not have helped the witnesses and backups, which read by the same rule.

The ticks count only up to where the peers' logs ended when the node started. After a blackout all three brokers stay in sync for a second under the new controller, and on a starved host that could have made every disk look old.

## What it costs

- Two old disks now make the workers wait if the leader died with its spools open, even where the third disk has every record. No node can know that it has.
- A start reads its spool twice, and after over 2 s away also the controller's log since the last snapshot before it stopped. Neither was timed.
- A leader that steps down reads the control stream once more.

## What is left

A disk that is under 2 s old, or whose node was out of sync, is not seen to be old. Nor is a file that was cut short by under a quarter of a second of records. Both look just like a crash.
A node that stays out with a disk of another log runs no broker, so a takeover that needs its spool still waits. That disk does not have the spool anyway.
