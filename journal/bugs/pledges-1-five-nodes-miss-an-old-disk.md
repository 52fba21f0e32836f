# Five log nodes missed an old disk beside damage and a laggard

An independent test of [the signs of old disks](../391-what-old-log-disks-give-away.md) found it: `pledges-1`. 0.3.0 has it too.

**How it showed.** Of a stream's three nodes, C was down, and A and B acknowledged a request. All nodes died at once. The record was damaged on A, B returned on a copy that was 4 s old, and the worker's disk was empty.
The cluster served, and did not know the request. With three log nodes the log waited.

**Cause.** `RejoinCheck.showsAnOldDisk` asks whether a majority of the controllers still has what A noted as committed. A and the two nodes that do not hold the stream are such a majority.
Among five the controllers can also run while A is down, and then B and C catch up before A looks.

| option | |
| --- | --- |
| Count only the nodes that hold the stream | Not built. B and C may really have lost power before A, whose torn end would then need an operator. It also misses a controller that has caught up. |
| Each node notes how far its peers have come | Not built. It is exact, but takes a new file, and a poll of every peer twice a second. |
| **Read who was in sync, and until when** | Kept. A's controller log has that already, also if 0.3.0 wrote it. |

**Fix.** A node whose damage hides records that no other has now replays its controller log (`InSyncHistory`). That shows the last nodes that could acknowledge the stream's records, and each of them had them all.
The controller appends five ticks a second, and takes a dead node out of sync within a second, or two if the controller changes. So a disk that lacks over ten of the ticks during which its node was in sync has gone back.
If all of A's last partners have, A writes into `baton-cuts` that the hidden records count as acknowledged, and the log waits. Neither the number of nodes nor C's controller matters to that.

- A partner that runs already is judged by the disk that it started on, whose last date its status has.
- One that comes after A has started is judged then.
- A starting node that is behind A now lets A go first (`RejoinCheck.awaitsAVerdict`). Before, a slow A could find the sign gone, also among three.

**Test.** `FiveNodesTest`, on real nodes. Its three orders of return went on without the record before. In its fourth case the nodes lose power in turn, with a torn end, and come back alone.
Also `InSyncHistoryTest` and `RejoinCheckTest.aDiskThatIsBehindStartsOnlyAfter...`.

**Cost.** One read of the controller's log, of up to 100 MB, at a start with such damage. We did not time it. No format changes.
The log also waits, with no loss, if unacknowledged records are damaged beside an old disk and a laggard, as it does among three.

**What is left.** In each case workers that kept their disks refuse the log.

- B's copy is under about 2 s old. The disks are then those of a log in which B died at that time.
- B runs on its old copy and is restarted again, all while A is down (`InSyncHistoryTest.knownIssue...`). B could note that its disk was old, but only once its controller has caught up, and a crash can come between.
- By reading: A has started without B, and is paused from B's return until B leads.
