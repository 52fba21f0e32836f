# The log engine, and log nodes that come back on an old disk

**To repeat it:** `mvn -pl log-node -am test -Dtest=LogNodeTest -Dbaton.long=true` repeats the experiments with old disks. There is no command for the comparison with BookKeeper.

## Why Kafka

These figures are from the study made before any of Baton was written (eight writers of 50 KB, three
nodes on one host). We did not measure BookKeeper again.

| | Kafka | BookKeeper |
| --- | --- | --- |
| append, p50 / p99 | 8.2 / 21 ms | 2.7 / 102 ms |
| cores for the servers | 3.6 | 1.2 |
| gap when the leader is killed / frozen | 2.2 / 2.8 s | 0.10 / 0.09 s |
| one node back on an old disk | no loss, in one experiment | 100 of 200 records lost |

The last row decided it. It rested on one experiment, so we repeated it.

## Kafka loses acknowledged records too

`LogNodeTest` appends to all 12 streams of three real nodes, harms them, and reads back everything
that was acknowledged. With Kafka 4.4.0 simply started on what its disk held, which is what
`--trust-disk` does:

| | Kafka alone | behind our check |
| --- | --- | --- |
| C dies; A and B go on; both die; B returns on an old disk with C; A returns later | lost 64 of 349 in the first stream (one run) | no loss (one case of the test) |
| all three die at once, and one returns on a disk 1.5 s old | lost records in 4 of 12 runs | no loss in 9 of 9 |

Our reading of the causes, from how KRaft works and not from tracing it: a controller on an old disk
keeps its vote, so two stale controllers can outvote the one that knows better. And after a blackout
every broker counts as unclean, so the last known leader is elected, whatever it now holds.

A disk cannot tell that it is old. We considered:

1. **Rejoin as a new, empty controller after every restart.** Safe, but nothing could start after a
   blackout, and every restart would change the quorum. Not built.
2. **Copy what is missing from the other nodes before starting.** That is replication of our own, and
   replicas cut their segments at different places, so it would copy gigabytes. Not built.
3. **Ask the other nodes how far their controllers have come, and only then start.** Built.

Each node answers on a third port, even before its Kafka runs. A starting node hears all the others.
If it has come as far as any, it tells Kafka that its broker is clean, which is true since every append
is synced. If not, its broker is unclean, and it starts only while the voters that are behind stay a
minority (`Admission`). Kafka still does all the replicating and electing.

**The price:** a node that restarts while another is down waits for it. Start the missing one, on an
empty folder if need be, or give `--trust-disk`. Since 0.2.1 [the third node can vouch for it](bugs/log-13-restart-while-another-is-down.md).

**What it does not cover:** a disk that is less than 200 ms old at a blackout (the controller's log
moves that often); two bad disks at once; a blackout with an old disk while the only current node's
broker is still catching up; and a Kafka of your own, which has no such check.

Since 0.2.1 the nodes [compare their records](bugs/log-1-short-replica-leads.md), which covers all but the last.

## What the tests found

- A wiped node that had been the controller leader crashed when a follower told it that it leads. It
  now waits until the others have elected someone else.
- A wiped node crashed on hearing the old leader resign, because it knew no addresses yet. It now
  starts only once another node serves.

## Stalls

The longest wait for an append, for each of the three nodes in turn, on a lightly loaded host: 0.87 to
0.93 s after a kill, and 1.6, 1.6 and 3.1 s after a freeze. With the host at twice its cores in load
and a cluster on top, fifteen of sixteen log faults stalled calls for at most 2.7 s. One (a freeze and then
a kill, a few seconds after a blackout) stalled them for **7.0 s**, and we did not find out why.

A broker serves one request of a connection at a time, fsync included, so each worker has separate
producers for manifests, input and snapshots. That follows from the protocol; we did not measure one.

## The file log

`dev` puts all streams in one sequence of files. With a file for each stream, every stream would have a
last record, and damage to the only copy of the application would have passed for a torn write.
