# A worker that was told to stop stayed for a joiner that had gone

**Found by** `bin/baton simulate faults --races --eager --seed 119`, once [the rules for floods](../398-disputes-between-hosts.md) had redrawn that seed. They have no other part in it.

**How it showed.** Nothing was served 45 s after the last fault. Every disk had been emptied, and a worker [waited for witnesses](../350-workers-witness-every-reply.md#who-waits-after-an-outage-of-all-workers). A second joined it, and then both were told to leave.
The second stopped at once. The first waited all 30 s, logged a roster without the missing member, and stopped. So that member's disk would no longer have counted as a witness, and the next worker to start waited 30 s more.

**Cause.** Such a worker [leaves at once if it is alone](leave-waited-for-witnesses.md), but whoever had ever asked to join counted as company.

**Fix.** It is also alone once no joiner has asked for `silenceMillis`. A joiner asks at every other heartbeat.

**Test.** `EmptyDiskTest.aWorkerThatIsStoppedWhileItAwaitsWitnessesLeavesOnceItsJoinersHaveGone` failed before. With those rules and this change, seed 119 passes under the same faults. It was not tried on real processes.

**Cost.** If its only joiner is paused for that long, the worker leaves, and the joiner begins the wait anew.
