# Two histories of the log

```sh
mvn -pl runtime/log-node -am test -Dtest=DiskCheckTest
mvn -pl runtime/log-node -am test -Dtest='LostDiskTest#aLaterFolder*' -Dbaton.long=true
```

**The problem.** Two nodes elect a controller, and both go back to older copies. They use the same epochs again, and commit. One then gets its later folder back, which looks the furthest, is elected, and overwrites what they committed.
The model [lost a record in 17 of about 264,000 seeds](222-checking-both-schedulers.md#are-the-changed-checks-as-strict), although a disk still had it. We had only excluded the case.

| option | why or why not |
| --- | --- |
| Begin each epoch after an outage at the clock's second, so that none is used twice | The controllers would agree, but the streams reuse their own epochs. A crash would become a silent mixture. |
| Let two nodes that agree outvote the third | The odd one may be the only right folder, and its streams would still be compared with theirs. |
| Exchange a checksum at a shared offset | Logs may rightly differ in records that were never committed. |
| **Exchange an outline of the log, and wait for an operator if two contradict each other** | It needs no new message, and destroys neither side. |

Only the last was built. A status lists the last 64 epochs, each with its offsets and the date of its first record, and a position that the node has noted as committed. A starting node waits in three cases:

- Two logs give one epoch different dates.
- One log has gone on to a later epoch without a record that another has noted.
- Most nodes run in an epoch before this disk's last record. They have forgotten its election, and may fork at any moment.

A node notes only what the leader of the record's own epoch committed. A leader in between may rightly lack the others (figure 8 of Raft's paper).

**The model** has a second campaign, in which any copy may return, and half of the seeds begin with a forgotten election. It loses nothing in 20,000 seeds, and loses records if the outlines are hidden.
The first campaign is unchanged, and still requires that the log serves again, so it would show a false alarm.

**On real nodes** the author ran the independent check twice, on five cores that tests also used. [`storm` 3436](results/promise-checks/storm-3436.txt) held 52 promises and [`beyond` 23573](results/promise-checks/beyond-23573.txt) held 36.
Neither broke any, and no node reported a fork.

**The cost** is a synced file twice a second on each node, and 28 bytes of status for each epoch. We did not measure it.

## What cannot be seen

- A committed record of which no surviving disk has a note. On one disk it looks like the last record of a leader that died, which Raft must overwrite. The second campaign replaces a disk only if another has such a note, and it notes at once, where a real node takes up to half a second.
- A fork from before both outlines begin to overlap. Kafka trims the controller's log, and the 64 is our own bound on a status.
