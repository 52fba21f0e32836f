# A log node stayed out of sync after its clock had jumped

**How it showed.** In [the check of the promises](../results/promise-checks/README.md), the clock of the log node that was the controller went a day ahead for 3 s, and back.
The node recovered. When it later became the controller again, it left the in-sync replicas, said nothing, and had not returned after 120 s. No answer was wrong, but the log was one fault from an outage.
The plan `table` showed it with the seeds 1013 and 1019, and 0.2.0 has it too. It comes at once if the controllers are frozen in turn after the jump, until that node leads again.

**Cause.** Kafka times its back-offs by the date. The jump makes the broker's heartbeats time out, so it drops its connection to its own controller and notes when. `ClusterConnectionStates.canConnect`
then refuses another until the date has passed that moment, a day later. Meanwhile the broker talks to the next controller, and all seems well.

**Fix.** Kafka gets a time that begins at the date and goes on by the monotonic clock (`MonotonicTime`), so a jump is not even noticed. A purge dates its own records, and none is deleted for its age.
A follower's pause after a failed fetch reads the system's date directly, so `FetchBackoffs` ends one that began in the future.

Workers had the same bug. One whose connections to the log were reset while its clock was a day ahead served nobody afterwards, for the 40 s that we waited. Kafka's producers, consumers and admin clients take no other
time, so `DateWatch` has them replaced when the date goes back by over a second. Baton's own connections to the brokers use `MonotonicTime`.

So a node keeps the date with which it started, and falls behind while its host is suspended. Kafka refuses a record that is dated over an hour ahead, so such a node refused every purge. Log nodes now accept any date.
And a purge dates its records past all others in the log, since Kafka would not begin a new file after one from a worker whose clock was ahead, and the purge would erase nothing.

**Test.** `ClockJumpTest`, which also moves the clocks of real nodes if there is a `gcc`, `DateWatchTest`, and `LogNodeTest.aWorkerCopes...`.

**Cost.** A worker whose date is set back sends its appends that were under way again.
