# An independent reading of the spools

A reader who wrote none of it tried to break [`commitByMajority`](../489-committing-at-a-majority.md), as of 61a31da4. **It should not become the default yet.**
The nine rules held by reasoning. Three faults lay between them and real log nodes, where the simulator does not look, and their mends are new.

**Read:** the protocol (in the package `engine.cluster.control`) and its classes, `KafkaSpool`, `SpoolTopic`, the log node's start, elector and scrubber, `Witness`, `LogReader`, backups, the purge, and parts of Kafka's published source.
**Tried:** one case in the simulator, and scripts on three real log nodes with one worker, each once, on a crowded machine.

## Finds

| | what | how it is known | since |
| --- | --- | --- | --- |
| 1 | **Replacing log disks one at a time lost an acknowledged request,** after all workers had crashed. Nobody then copies the spools, and a new disk caught up without its own. | **Shown.** A counter answered 201, and the worker was killed. The three disks were replaced, each in sync before the next. The worker refused the log. Without its store it answered 201 again, at the same position. With the setting off it answered 202. | Partly mended in 5e5d1202, which was read and not run. `/readyz` now waits for a worker. An operator who goes on still loses it, and a spool that lacks only its end still counts as ready. |
| 2 | **One short pause of a log node let a later takeover wait for another, dead one.** Kafka's fencing raises the epoch and keeps the connection. Appends and trims named no epoch, so the leader went on listing the old one. | **Shown.** In 12 of 12 pauses of 1.5 s, a connection went on working while the epoch rose by two. On real nodes with find 3 mended, the next leader then waited until the dead node returned. In the simulator it waited for all of 120 s, a minute after the fencing. | Mended in 76cd9c00: the same script then got its answer. The simulated spool still checks no epoch at a trim. |
| 3 | **With one log node down, nobody could connect to any spool,** so every takeover waited. The dead node's partition put an error into the metadata. | **This reading missed it,** and the recording check found it. It was then repeated: kill a log node and the worker, and start the worker. | Mended in 288aa7d8. With an equivalent patch, a takeover and a backup worked while a node was down. |
| 4 | **A backup may drop its only copy of a request.** `UnsettledCheck.hasTheSameLeaderGoneOn` takes the first unsettled position as proof of all that follow. That holds for a gap, but not for a spooled batch. So a log with the first of two spooled manifests, which has since gone past both, passes. | By reasoning. The log must first have lost the second, which takes two bad disks or find 1, and its workers' disks. | Open. The shortcut should apply only to a tail that begins with a void. |

## What held, by reasoning

- **The epoch rises at a restart.** A node with spools waits until its old broker is fenced. Fencing leaves a single replica with no leader, and each change of leader raises the epoch. It rose on every disk that was replaced here.
- **An acknowledged append is synced.** With `flush.messages=1` Kafka syncs inside the append, and the folder too for a new file. At a start it lowers the recovery point to the log's end, so a spool that was cut off is still synced.
- **A manifest that overtakes another entry** does no harm. Snapshots and quarantines take effect only once their own record is committed, and a generation's timeline travels with its first manifest.
- **The feed, lists and exports** read only snapshots, so they show nothing that did not count. A backup of a stopped cluster can, as page 489 says.
- **With five log nodes,** the spools lie on the control stream's three, so losing two of those stops both alike. A moved node's address is learnt as for the other streams.

## Not checked

No power loss, old or damaged disk, purge, rolling upgrade, moved node, five nodes, network cut or load was run, and neither were two leaders at once. The Kafka source that was read is not known to be 4.4.0's. Nothing was read of spools that an operator reassigns.

## Before it becomes the default

1. Close find 1 without relying on the operator, and mend find 4.
2. Have the simulator keep one log node down for good. It brings every node back, so it could not see find 2.
3. Pass the recording check on the mended code, with takeovers while each log node in turn stays down.
4. Have somebody else read the mends.
