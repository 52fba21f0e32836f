# `baton cluster down` left workers running

**Found by** an independent test of the operator's tools, `operator-3`.

**How it showed.** With 24 classes of effect, `cluster status` called serving workers stopped, and `cluster down` exited 0 and left them.

**Cause.** A node was known by one of its arguments, and the JDK lists none for a command line of over 4,096 bytes.

**Fix.** It is known by the start of its command line, which the JDK always gives. A command that kills nodes fails unless each has stopped.

**Tests.** `NodeProcessesTest.aNodeWithAVeryLongCommandLineIsStopped`.

**Cost.** Nothing.
