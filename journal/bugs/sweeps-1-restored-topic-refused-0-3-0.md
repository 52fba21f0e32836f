# Workers of 0.3.0 refused a restored topic

**Found by** an independent test of the fixes, `sweeps-1`. [The fix for Kafka 3](outside-15-kafka-3-refused-the-dates.md) caused it.

**How it showed.** The new command restored a backup at cluster version 15, and each worker of 0.3.0 stopped with "Refusing the topic".

**Cause.** Every new topic got a `message.timestamp.after.max.ms` just below the largest, and 0.3.0 accepts only the largest.

**Fix.** A topic gets the largest again. It is lowered only if the topic shows that Kafka would apply its older limit.

**Tests.** Two cases of `TopicTest`.

**Cost.** On such a Kafka, Baton must be allowed to alter its topic. Otherwise it names the setting.
