# tools-2: a log was known by its topics alone, and a topic by its name

**Found by** an independent test of the operator's tools: `tools-2`, and a lead from its reading.

**How it showed.** After a restore and `baton delete-topic`, a log node on a disk from before stayed out as one of another log. And by reading, a leader that was paused while its topic was restored under the same name could trim the new one. The test below shows that on real log nodes.

**Cause.** Two disks with no common topic counted as different logs, since logs of 0.2.0 can share a cluster ID. Kafka's request to trim has no field for the topic's ID.

**Fix.** Disks whose controllers' logs have the same election, to the millisecond, are of one log. Each trim first asks for the topic's ID, and the process stops if that has changed.

**Test.** `IdentityCheckTest.aDiskWhoseOnlyTopicHasSinceBeenDeletedIsStillOfThisLog`, `TopicOnKafkaTest.aTrimDoesNotReachATopicThatHasTakenTheName`.

**Cost.** One more round trip for each trim.

**Left.** A pause that begins between the question and the trim. Appends still go by the name: a stale one lands in the new log, whose readers ignore it, and its worker then stops on the offset that it gets.
