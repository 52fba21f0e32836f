# data-15: a retry lost its first reply once its workflow was read-only

**How it showed.** A call committed, a deploy added `readOnly = true`, and the retry got a fresh read.

**Cause.** The ID of a read was never looked up.

**Fix.** The logged jar lists the workflows that any earlier version logged. A read of one of those has its ID looked up, like a call that no longer fits.

**Test.** `OldCallsTest.aRetryOfWhatHasBecomeAReadGetsItsFirstReply` and `DeployTest.aWorkflowThatWasOnceLoggedIsRemembered`.

**Cost.** Such a read takes a second batch.

**Deploys of 0.2.0** kept no such list. A worker reads those versions from the log when it first gets a read with an ID, and looks up every such read until it has (`CodeVersionsTest`).
After more than 64 of those deploys it always looks them up.
