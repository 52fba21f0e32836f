# Open: a log node stays out of sync after its clock has jumped

**How it showed.** In [the check of the promises](../docs/results/promise-checks/README.md), the clock of the log node that was the controller went a day ahead for 3 s, and back.
The node recovered. When it later became the controller again, it left the in-sync replicas, said nothing, and had not returned after 120 s. No answer was wrong, but the log was one fault from an outage.
It showed in two of four runs, and in one of two runs of 0.2.0.

**Cause.** Not confirmed. Kafka's timers use the wall clock. We suspect that a back-off from before the clock went back keeps the broker from connecting to its own controller for a day.

**Fix.** None yet. To try: give Kafka a time that goes on from its start by the monotonic clock, or stop a node whose clock steps back.

**Test.** None yet. The plan `table` showed it with the seeds 1013 and 1019.
