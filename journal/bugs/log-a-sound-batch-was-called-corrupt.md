# Workers called a sound batch corrupt

Two independent tests, `desk` and `audit`, saw it in their storms.

**How it showed.** Workers and backups warned of a `corrupt message` in the control stream, though no disk was damaged. No reply was wrong.

**Cause.** A batch's checksum leaves out its offset, so a reader that gets a lone batch may need a second replica's word. `BaseOffsets` keeps such a batch from Kafka's consumer by marking it as corrupt, and the reader logged the consumer's words.
That happened, for one, when a read began in a last batch of several records.

**Fix.** The reader is told why an answer was refused, and warns only of one that is damaged or contradicted. It reads as before.

**Test.** `TopicOnKafkaTest.aSoundBatchAtTheEndIsReadWithoutAWarning`, on real nodes.
