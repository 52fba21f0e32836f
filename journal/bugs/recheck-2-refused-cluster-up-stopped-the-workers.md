# A `cluster up` that was refused had already stopped every worker

**Found by** an independent test of the latest fixes, `recheck-2`.

**How it showed.** `cluster up --workers 3` on a serving cluster of two failed, since the third worker's port was taken. No worker ran any more.

**Cause.** It killed the workers whose flags had changed, and only then tried the ports. Likewise only the new workers refused a value such as `--set silenceMillis=5s`, which the folder had kept by then.

**Fix.** Before it stops a node, it tries each port that no such node holds, and checks the workers' values with the worker's own code.

**Test.** `test_a_cluster_up_that_is_refused_stops_no_worker`.

**In 0.4.0** it also reads the files of tokens first, and checks the settings against the workers' heap. That is less than `-Xmx` by a survivor space, so it asks a JVM with the same options (`FlagCheckTest`).

**What is left.** Only a worker finds a fault in the certificate for HTTPS, or in a file of an effect's headers or secret.
A change that succeeds still restarts the workers together, which the manual now says. One at a time would not do for a new certificate or port.
