# log-14: with one log node down, a slow disk answered nothing

**How it showed.** At 200 ms a sync or more, no request was answered until the disk recovered.

**Cause.** A producer gives up after 500 ms and sends the record again, to get past a dead broker. A slow broker appends every copy, so none was ever in time.

**Fix.** When an append fails, `KafkaLog` asks in the background where the stream ends. If it has grown between two failures, the log is slow and not gone, and appends go through producers that wait 5 s,
until none has been slow for 20 s or Kafka replaces a leader. A log that does not grow changes nothing, so cuts and deaths are noticed as soon as before.
Appends that take over 5 s still fail.

**Test.** `SlowLogTest`.

**Cost.** During such a spell, a worker that is cut off from the log notices it 3 s later.
