# scheduler-4: an abort's trace makes `baton dev` refuse its own log

**How it showed.** An endless loop was aborted, `baton dev` was stopped before the next snapshot, and every later start found that the replay differed.

**Cause.** Under `dev` an abort's reply has a stack trace, and the digest covers the reply. A long request is rehearsed, which splits it at each object
that must be fetched. A trace that is pieced together lacked the callers of an abort that cannot be caught, the lines inside a fiber, and the place
where an exception was made. A replay runs on one stack, and has them.

**Fix.** Where aborts are traced, one counts only if it ran on one stack. A rehearsal that ends in an abort starts again, now that it has all its
objects, and one that ends in reconnaissance is left to a huddle. The trace stays in the digest and in the stored reply, so a retry gets the first reply, and
the logs of 0.2.0 replay as they did. An exception that is a constant no longer collects lines from the requests that throw it. One that has been stored, or is shared, has
an empty trace, since its lines told whether it had been decoded since.

**Test.** `SplitRunsTest`.

**Cost.** Under `dev`, a long request that aborts takes twice as long. A folder that 0.2.0 has already left in this state still holds the wrong digest.
