# Damage that no checksum shows

This is log-6, log-15, log-16 and the log node's side of log-5.

**How it showed.** A node lost the oldest file of a stream, led again, and the other two deleted theirs (log-6). A wrong bit in an index made reads skip
records (log-5). A file that was cut short under a running node was never noticed (log-15). Damage to a running node's controller log made it report an early
position, which locked a restarting peer out (log-16).

**Cause.** The scrubber judged each file of records by itself, and a running node read its position from its file.

**Fix.** A starting node compares where each replica begins with the last trim that any node has recorded. If it begins later, and a peer has the missing records, it is set
aside and copied again. If it may have the only copy of the stream's end, the node stops and says which files to copy. Since then it first tries to [fetch just the missing files](log-1-records-behind-damage.md#what-a-second-pass-found). A trim is now recorded before Kafka deletes its files.
While it runs, the scrubber compares each file's length with the broker's, checks each index against its records, and reads the controller's log too. The position comes from memory.
For damage to the controller's log a node stops only once the others are up, or it would turn one node's absence into an outage.

The first form of this had two holes. A starting broker emptied the record of trims until it had opened its replicas, so after a second blackout a trim looked like a loss.
And two copies without their start could each give up its end, trusting the other to have it, while the third lagged. The record now keeps what the broker has not opened,
and a longest copy is given up only if the next longest has the start.

A third showed later, on real nodes. Once the controller's log has been trimmed, Kafka cannot start without the snapshot that comes before it, and a node that had lost that file stopped at every start.
It now starts afresh with its replicas, as for a damaged snapshot.

**Test.** `LostDiskTest.damageThatNoChecksumShowsIsFoundAndMended`, `ReplicaCheckTest`, `MetadataFileChecksTest`, and for log-16 also `ScrubberTest.thePassReadsTheControllersLogToo`.

**Cost.** One more small synced write whenever a trim frees a file.
