# The workers witness every reply

**The problem.** Log disks that all come back a moment old are, bit for bit, those of a cluster that stopped a moment earlier. Only a disk outside the log can tell, and a worker's knew only its last snapshot.
`lognode-5` and `check-1` lost up to 107 acknowledged requests that way. [An earlier page](bugs/log-11-12-workers-are-witnesses.md) rejected a synced note for a cost that nobody had measured.

## Who writes the note

**The leader, after each manifest's append.** We built this first. The note held the record's offset and checksum, and the word of the manifest waited for it. It failed twice over:

- A leader with a stalled disk committed nothing, so no other disk had work, and trouble with shared storage looked like the leader's own. Four tests of `EvictionTest` failed.
- A member that kept its disk and started before the leader knew nothing. So every cold start would have had to wait for the last leader.

**Each worker, before its own replies.** This is what we kept (`ReplyGate`). Every member already hears of each manifest: the settled position, and the batches above it. That needs no new packet, so it works beside 0.3.0.
Only replies wait. Batches, snapshots and elections do not, and `EvictionTest` passes unchanged. A worker with no reply to give writes at most one note a tick, so any member's disk knows all but the last 25 ms.

The note has positions and no checksum. Each manifest raises the settled position or the count of batches above it, so a shorter log always shows. A log that has moved on shows by its `Timeline`.

The file has two slots that are overwritten in turn (`SyncedNote`). A new file and a rename, as for the snapshot's stamp, would take two syncs and wait for the file system's journal.

## Who waits after an outage of all workers

| rule | result |
| --- | --- |
| Wait 30 s for every member of the last roster | Built. It also covers a worker whose disk is as old as the log's. But every blackout from which one machine does not return costs 30 s, which broke the bounds of `ClockTest`, `ReplayTest` and `EmptyDiskTest` |
| Wait 30 s only if no member has come with its disk | Kept |
| Wait for an operator | Not built. The loss of every worker's disk must need none |

## A witness that comes too late

It still only stays out. To stop the cluster would make the requests unreadable that the new history has acknowledged, and the independent test `log-11` requires those to be served.

## Cost

Each reply waits for one sync of a page, and under load for the one in flight too.

We ran `baton bench --workers 4 --scale 0.01 --rate 20000 --seconds 15 --warmup 20` before and after, in turn, on one idle machine with 32 cores and one virtual disk. Each run had a new seed, and passed its audit.

| | sold a second | p99 in ms |
| --- | --- | --- |
| before | 18,748; 18,840; 18,835 | 41.7; 41.7; 41.0 |
| after | 18,842; 18,883; 18,817 | 42.5; 42.2; 39.9 |

The median p99 rose by 0.5 ms, which is less than the spread of the later runs. We measured neither the peak rate nor a disk with slow syncs. The workers' own times of each stage leave this wait out.
