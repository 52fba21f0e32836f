# The last log node took five minutes to stop

**How it showed.** With the other two down, a log node that was sent SIGTERM ended after 306 s. `baton cluster down` kills, and so never met this.

**Cause.** Kafka asks the controllers' leave before it stops, and with no majority nobody can give it.

**Fix.** The process ends after 20 s, whether or not Kafka has stopped. That is a crash, which the log tolerates.

**Test.** `TwoNodesTest.theLastNodeStopsWhenItIsToldToAndLosesNothing`.
