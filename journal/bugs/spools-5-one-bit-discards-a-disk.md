# spools-5: one bit in a spool's small file made a node discard its log

**Found by** an independent test of the log, `spools-5`.

**How it showed.** After one bit flipped in a spool's `partition.metadata`, the node set all its records aside. Beside one old disk, the cluster served without 345 acknowledged requests.

**Cause.** That file is mended by a vote among the topic's replicas in the folder, and a spool is alone there. A file that could not be mended cost the replicas of every topic.

**Fix.** A spool's file is not checked, since each start writes it anew. Any other such file costs only its own topic's replicas, which matters for a topic of a user's with one partition.

**Test.** `SpoolsOnKafkaTest.aSpoolsTopicFileCostsNoRecord`, `MetadataFileChecksTest.aTopicIdThatCannotBeMendedCostsNoOtherTopic`.

**Cost.** None.
