# What old log disks give away

```sh
mvn -pl runtime/log-node -am test -Dtest='LostDiskTest,AdmissionTest,ControllerLogReaderTest' -Dbaton.long=true
```

**The problem.** Three losses were listed as invisible to the log nodes. An independent review of that list doubted each argument. In each, a surviving disk did hold a sign that nobody read.

## Damage beside an old disk and a laggard

A and B acknowledge records while C is down. The first of them is damaged on A, and B returns on an old copy. If that stream was idle since the copy was made, the log went on without them, [however old the copy was](bugs/log-1-records-behind-damage.md#what-cannot-be-seen).

But the controllers' log is never idle, and A notes twice a second how far it is committed. If neither peer reaches that note, one has gone back (`RejoinCheck.showsAnOldDisk`).
Records that only A's damage hides then count as acknowledged, and the log waits. The sign is gone once the controllers run, so A first writes the verdict into `baton-cuts`.
One bad disk cannot raise it, since A counts itself as having the position.

`LostDiskTest.theLogWaitsForDamagedRecordsBesideALaggardAndADiskFromAnIdleTime` went on without the records before.

**What is left.** B's copy is younger than A's last note, about 0.7 s, or C's controller kept up while its broker lagged. The disks are then those of a log whose leader died under load, with B just behind. That log has one bad disk, and must serve.
A note that is synced before each acknowledgment would tell them apart. The workers [now keep one](350-workers-witness-every-reply.md) and refuse this log, so we did not put a second sync on every append.

Among five log nodes that sign is missing. [A second one](bugs/pledges-1-five-nodes-miss-an-old-disk.md) shows a copy that is over 2 s old among any number, and also if only C's broker lagged.

## A fork that is old

[The outline of elections](224-two-histories-of-the-log.md) ended after 64, and where Kafka had trimmed its log, which takes a few days. So a folder that had been set aside for a week was let in.

| option | |
| --- | --- |
| A running hash of all elections | It compares only at an epoch that both nodes name, so the later node needs the whole list anyway. Not built. |
| **Keep the list** | Each node writes the start and date of each committed epoch to `baton-elections`, with a checksum, and a status has the last 512. |

`LostDiskTest.aLaterFolderStaysOutOnceTheForkHasBeenTrimmed` let the folder in before.

**What is left.** A history of under a second leaves no note of a commit, and is then exactly the unfinished end that Raft must overwrite. The rest are our own bounds: 512 elections, which is what a status can carry,
and a disk knows nothing that was trimmed before it was formatted or upgraded, or from before an election that was trimmed while it was away.

## Two disks of an earlier log

They outvoted the right disk if [clocks had been set back](bugs/log-9-a-disk-that-disagrees.md#what-cannot-be-seen) between the two logs.

| option | result |
| --- | --- |
| No starting majority outvotes a disk that has records | Built. It ends the loss, but one stray disk then stops the log after each blackout, and two tests of `IdentityCheckTest` fail. One bad disk must be tolerated. |
| The log's ID in each node's flags | The ID is drawn after the flags are written, so no default could have it. Not built. |
| **A date in the future counts for nothing** | Kept. A clock that was set back usually stays so, and the earlier log's last record then lies ahead of it. No node starts. |

`AdmissionTest.disksThatAreDatedInTheFutureOutvoteNobody` failed before.

**What is left.** The clocks pass that date, or are set forward again, while all nodes are down. Both logs were founded on empty disks, so every disk and clock is then the same whichever came first. Workers that kept their disks know the cluster's ID, and refuse.

## Cost

One small synced file for each election, which 0.3.0 ignores, and up to 14 kB of status. The log also waits for an operator in two new cases, each with no loss:
unacknowledged records are damaged beside an old disk and a laggard, or a stray disk meets clocks that are behind after a blackout.
