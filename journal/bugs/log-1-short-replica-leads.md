# An empty, old or damaged replica led, and the good ones were cut to match

This is log-1, log-2, log-7, log-8, log-10 and promises-1.

**How it showed.** One log node lost its disk in a blackout (log-1), or while another lagged (log-2, promises-1). The other two then said
`Truncating baton-0 to offset 0 below high watermark`, and everything was gone. A missing `partition.metadata` did the same (log-7). One disk that was
150 ms old (log-8), or two old ones (log-10), lost the last requests.

**Cause.** A starting node judged its replicas by its controller's log, which says nothing about them. So whole replicas registered as unclean, and
short ones as clean. Once no replica is in sync or eligible, Kafka elects the last known leader, whatever it holds, even with unclean elections off.

**Fix.** Nodes tell each other the last leader epoch and the end of each replica.

1. A starting node that is behind in a stream says so, and starts only its controller. The active controller takes it off that stream's eligible
   replicas and last known leader. The broker starts once it sees that this is committed. From then on it becomes a candidate only by catching up.
2. If a stream is left with no candidate, the controller hears all of its replicas, and elects a longest one. Kafka has no request for either step,
   so `ControllerRecords` appends the records. Fencing whole brokers would not do: after a blackout under load, each is behind in some stream.
   It also elects a complete replica that Kafka has passed over. Kafka deposes a leader that reports a folder with a new ID, as after a damaged `meta.properties`, and left such streams idle for a minute.
3. A missing or wrong `partition.metadata` is written again from the other replicas in the folder, and that of the controller's log from Kafka's constant. A node that has to start afresh keeps its replicas.
4. As a second guard, a follower copies committed records to `damaged-*` before it drops them (`TruncationGuard`). The thread that starts the broker
   installs it, before the broker registers, and the node stops if that fails (`StartHookTest`).
5. A replica that is cut off at damage says how far its records went. If [some may be acknowledged](log-1-records-behind-damage.md) and on no other disk, nobody leads, and the node says why.
6. With two empty disks no controller can be elected. `--trust-disk` on the third makes it the only voter, if it hears that both others are empty.
   Every node that runs names this step (`LostMajority`). At first only starting ones did, and none if the third had never stopped.

Why the longest is enough: suppose that every leader so far had all acknowledged records when it was elected. A copy that ends in epoch *e* is a beginning
of that leader's log, so it has all that was acknowledged before *e*. The longest of the latest epoch then has all that any disk has.

**Test.** `LeadershipTest` walks through every state of a model of one stream, with any order of lagging, deaths, harm to disks and restarts. The same model
without the check loses records. `LostDiskTest` runs a seeded sample on real nodes, two old disks, two empty ones, and the second guard.
That sample passes on 0.2.0 too, because a stream loses its last candidate only if the laggard's controller runs. `theLastLeaderComesBackEmpty` arranges that, and fails there.

**Cost.** A node that is behind starts its broker only once its old session has ended, and no longer meanwhile. If the node with the longest copy dies again
before the others have caught up, that stream waits for it, even if what they lack was never acknowledged. We depend on more of Kafka's internals.

## What cannot be seen

Let A and B acknowledge a record while C is cut off, and then put A and B back to the moment before. All three disks are now, bit for bit, those of a cluster in which
that record was never sent, and that cluster must serve. So no check among the log nodes can refuse the first. Only a worker that kept its disk can tell.

The same goes for `--trust-disk`. B is put back and C lagged, while A, which has the record, does not answer. What B and C hold is just what they would hold had the record never been sent,
which is the case that the flag is for. A Kafka of your own elects by its own rules, and gives a worker no say in that.
