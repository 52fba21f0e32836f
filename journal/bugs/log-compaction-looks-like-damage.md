# A consumer group stopped every log node

**How it showed.** A Kafka client of the user's committed offsets on Baton's log nodes, so Kafka made `__consumer_offsets`, which it compacts.
Once that topic had begun a second file, all three nodes called the first one damaged, and stopped. Restarted, they did not serve within 30 s.
We shortened the topic's `segment.ms` to see it. By default it takes a week.

**Cause.** Compaction leaves gaps between offsets. The scrubber takes a gap in any replica for damage, as it did in 0.2.0, and a follower now refuses to copy one.

**Fix.** No record on a log node becomes old enough to be compacted (`log.cleaner.min.compaction.lag.ms`). Kafka's settings that turn the cleaner off are deprecated, and warn at each start.

**Test.** `LogNodeSettingsTest.noRecordBecomesOldEnoughToBeCompacted`. On real nodes, the same client then stopped none.

**Cost.** Such topics grow.

**Still open.** A topic that sets its own `min.compaction.lag.ms` is still compacted, and a folder may have been compacted under 0.2.0. Either still stops the log nodes (`ScrubberTest.knownIssueTheGapsOfAnotherTopic...`). No fix was tried.
