# data-15: a retry lost its first reply once its workflow was read-only

**How it showed.** A call committed, a deploy added `readOnly = true`, and the retry got a fresh read.

**Cause.** The ID of a read was never looked up.

**Fix.** The logged jar lists the workflows that any earlier version logged. A read of one of those has its ID looked up, like a call that no longer fits.

**Test.** `OldCallsTest.aRetryOfWhatHasBecomeAReadGetsItsFirstReply` and `DeployTest.aWorkflowThatWasOnceLoggedIsRemembered`.

**Cost.** Such a read takes a second batch. A workflow that became read-only while 0.2.0 ran is not in the list.
