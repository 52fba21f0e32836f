# 435. An offset counts only with the epoch that gave it

```sh
mvn -pl verification/simulator -am test -Dtest='WitnessTest,ReplacedRecordsTest'
```

**The problem.** Old disks take a stream back, and other records get the same offsets. [A new leader compared](bugs/log-a-filled-hole.md) the last records of the last delta, and nothing else did.
So a running leader committed snapshots over the hole, and only a restore found it. A new leader also missed a stream that the last delta had not used, and any part of several records.

| option | |
| --- | --- |
| A hash chain | An old log is a valid prefix of it. Not built. |
| Read every delta back | It needs no epochs, but doubles the log's traffic. Not built. |
| Each writer checks its own records after an outage | `OutageAudit` does. It polls, and the writer may be dead. |
| Put Kafka's epoch in each reference | The producer does not report it, and every stored pointer would grow. Not built. |
| **The leader asks for the epochs once for each snapshot, and reads only if one has changed** | Kept. |

## The rule

`Log.epochs` gives a number for each stream, which changes whenever that may have gone back. The leader notes them before it orders a delta or a slice of a base, and asks again once the index is written (`ReferenceCheck`).
In a stream whose number differs it reads back the new blobs, and the last one that had passed before. A stream loses only its end, so that one stands for all the earlier ones.
It asks once a second too, so an idle cluster notices. From cluster version 17 the last blobs are logged with each snapshot (`LastBlobs`), and the next leader compares those before its first one.

Kafka's leader epoch, by a quorum of the replicas, is not quite enough: controllers on old disks count up again, and can reach the same number. So a broker that answers over a new connection changes every number, and so does a question that gets no answer in half a second (`StreamEpochs`).

**Manifests** ask nothing, so an append costs what it did. One whose input lies in another stream reads that back only if its own append has failed, or the input was reported over a second ago. No log node restarts in less.

**A stream can still go back between a check and the commit.** That cannot be closed without one atomic write to two partitions. It is the same as going back just after the commit, and the next check stops the cluster.

## Stamps

A worker's notes named their history by the time at which its epoch began, and a log that was put back passed if the clocks had been set back too. From version 17 snapshots and acknowledgments carry the epoch's random ID.
That alone would refuse a sound log, since the next leader gives the positions above the settled one an epoch of their own. So that epoch says how many batches it inherited, and a note is in the log if its epoch is, and was not left before the note's point.
This also ends the limit in [page 131](131-manifests-of-many-batches.md#limits). A stamp that is more than 256 epochs old is compared by position alone.

## What failed

- At first a snapshot also waited for the stream of code, to which it does not refer. `StateSearchTest` showed that, and only the leader's watch reads the code now.
- The redrawn `EvictionTest` reported a request as ordered too early. The checker had judged a repeat by the time of the repeat, though the first call had committed long before, with its reply held by a stalled disk. It now goes by the first call.

**Cost.** One request for metadata for each snapshot and each second. After an election, one delta is read back. With `keepFeedSeconds`, so is the input since the last snapshot, also once in each generation. None of this was timed.
