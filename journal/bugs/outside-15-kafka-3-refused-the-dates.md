# Kafka 3 refused the far dates of records

**Found by** an independent test against outside programs, `outside-15`.

**How it showed.** On brokers of 3.9.1 with `log.message.timestamp.difference.max.ms`, the topic passed its check, and `baton init` then failed.

**Cause.** Kafka 3 takes the largest `message.timestamp.after.max.ms` for none, and applies the older limit.

**Fix.** A new topic gets the value just below. An existing one may have either.

**Tests.** `test_init_works_on_a_kafka_3_that_bounds_timestamps_or_names_that_setting` in `verification/known-issues`.

**Cost.** Nothing.
