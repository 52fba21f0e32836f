# log-4, log-20, log-21 and promises-2: a deposed broker's end was taken for the present

**How it showed.** The leader of the control stream was cut off from its peers, but not from clients. Workers read its old log for ever and served nobody (log-4).
Lists (log-20), backups and exports (log-21) left out acknowledged writes, and the feed refused a true mark with a 409 (promises-2).

**Cause.** Such a broker believes that it leads, and answers reads promptly. Kafka's consumer gets no error, so it never looks for another.

**Fix.** `KafkaLog` remembers the furthest end that it knows of each stream. A read that ends before it fails, which drops that consumer and wakes the prober.
Appends raise that end, and so does `Log.confirmEnd`, which `LogReader` calls before each look. A worker that only reads does the same in the background, at most every 2 s.

To confirm, `ReplicaClient` asks the replicas who leads until all but one have answered, and asks the leader of the latest epoch for its end in that epoch.
An acknowledged record is on two replicas that both know its epoch, so one of them is among those that answered. A new leader gives no end until it has committed all that it inherited.
But Kafka reads that end before it makes the check, and a follower's fetch can come in between. In a hundred kills of the controller on busy cores, one worker so got an end
that was one too low, took it for a loss, and stopped. So the leader is asked twice, and the second answer counts (`ReplicaClientTest`).

That is Kafka's `Partition.fetchOffsetForTimestamp`, which refuses another epoch, and a high watermark below the start of its own. A restarted broker takes any epoch for a new one,
so a stale checkpoint of the high watermark is refused too. A confirmed end therefore goes back only if records were lost.

We did not confirm by an append, since readers would then need the right to write, and would make an idle control stream grow without end.

At first a wrong password then showed only as too few answers. `SecureLogTest` now checks that a reader is told of it.

**Test.** `UntrustedBrokerTest.aDeposedLeadersEndIsNotTakenForThePresent` on real nodes, `LogReaderTest` and `ReplicaQuorumTest`.

The splits in quick succession that once stopped the log may have been this. [Fifteen more](../results/failover/splits.txt) each stalled it for under 6 s of their 14. That stop was rare, so this is no proof.

**Cost.** Three round trips for each look at the log by a backup, export, list or feed. These now fail where only one log node can be reached.

**More than three replicas.** At first all replicas but one had to answer, so a topic of five gave no backup with two down, although it served. A record is on `min.insync.replicas` of them,
so one fewer than that may be missing, and the brokers are now asked for it. With five replicas and a minimum of two, the two that are down may be the only ones with the last record, so the refusal stays. `ReplicaQuorumTest` has both.
