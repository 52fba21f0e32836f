# 437. Which known losses and wrong answers are limits

For each entry we asked whether any node could detect the case, or refuse safely at a tolerable cost. A case is a limit only if two histories leave the same disks and clocks and need different answers, or if the price of telling them apart was measured.

## Fixed

| entry | what a node could tell |
| --- | --- |
| A filled hole; a worker that was away for long | [Page 435](435-an-offset-counts-only-with-its-epoch.md) |
| Two disks of an earlier log | [Page 436](436-pinning-the-log.md) |
| A fork that is over 512 elections old, or older than the peers' disks | That was our own bound. The node cannot see the fork, but it can see that its peers' outlines begin after its own end. It now stays out, and is started on an empty folder. A node that was merely away for so long pays the same. |
| An old disk that ran and was restarted while the damaged node was down | We had thought that it could note its age only after catching up. It need not know that it is old: it notes its date before each start without a peer (`MissedPeers`), and that peer judges the date. Only unit tests cover this. |

## Limits

| entry | the other history, or the price | what still guards it |
| --- | --- | --- |
| An old disk that is trusted, or in another Kafka | The record was never sent, which is the case that `trust-disk` is for. Another Kafka elects, compacts and deletes without asking. | Any worker that kept its disk |
| Empty workers serve an old log | Every worker's disk is gone, and the log is right. A late witness and a dead one are both silent, so only a wait without end is safe. With that, one dead machine would need an operator after each blackout. Epochs do not help, since a blackout changes them too. | `coldStartMillis`, which may be as long as an operator likes |
| A member's disk went back with the log's | The cluster stopped at that moment, and the other members are dead. To wait 30 s here would cost that at each blackout that kills a machine, and would only move the line. | The next witness stops |
| A fork of under a second | It is the unfinished end that Raft must overwrite. | The workers' notes |
| Damage, a disk under 2 s old, and a laggard | One torn write on a leader that died under load. That is one bad disk, and must serve. | The workers' notes |
| Timers wake early; the time lags | [A longer or shorter outage](407-what-only-clocks-can-order.md). | The time never goes back, and one side's wrong clocks never move it ahead |
| Two restores give out one position | [A first restore](407-what-only-clocks-can-order.md). They share only a backup, which may be read-only. | Marks of the feed |
| `==` on equal strings; a clone that 0.2 stored | [The stored bytes are equal](386-identity-of-strings-in-libraries.md). Aborting broke 4 of 13 correct programs. | The compiler refuses it in the application's code |
| A new formula misses stored keys | Whether two functions agree is undecidable, and Java does the same on that heap. | The review's guards of keys |
| An effect after a restore | [A second purchase](413-effects-after-a-restore.md). | An effect's own key |
| An image of a disk sends effects | The same machine, restarted or moved. A host's name changes with each container. | A copied folder alone sends nothing |
| A replay that differs on a large, busy entity; such an entity that cannot be encoded | These are not undetectable. No cause is known, and hashing every write was [4 to 20 times slower](405-digests-of-large-busy-entities.md). A digest whose cost follows the change would end both, so they remain a known issue. | Digests of replies and of all other writes |

Each test that expected to fail now asserts the limit or its guard.
