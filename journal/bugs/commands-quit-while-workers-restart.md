# `baton each` and `baton answer` quit while all workers restarted

**Found by** an independent test of the clients and connectors, as a lead.

**How it showed.** They ended at once with `Cannot connect`, though `each` is said to try for two minutes.

**Cause.** Every request of an operator's command gave up once each worker had refused a connection. That suits a question, but not work that must be seen to its end: an answer may have committed just before.

**Fix.** The commands that run calls, which are `each`, `answer` and `cancel`, say that they cannot connect, and go on until their timeout.

**Test.** `NoWorkerListensTest`.

**Cost.** With a wrong `--url` they print that line at once, but end only after two minutes.
