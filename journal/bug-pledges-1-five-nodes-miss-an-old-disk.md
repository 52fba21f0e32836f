# Five log nodes miss an old disk beside damage and a laggard

An independent test of [the signs of old disks](391-what-old-log-disks-give-away.md) found it: `pledges-1`. It is open, and 0.3.0 has it too.

**How it showed.** Of a stream's three nodes, C was down, and A and B acknowledged a request. All nodes died at once. The record was damaged on A, B returned on a copy that was 4 s old, and the worker's disk was empty.
The cluster served, and did not know the request. With three log nodes the log waited.

**Cause.** `RejoinCheck.showsAnOldDisk` asks whether a majority of the controllers still has what A noted as committed. A and the two nodes that do not hold the stream are such a majority.

**A fix that is untried.** Count only the nodes that hold the stream. But among five, B and C may really have died a second before A. A torn record at A's end would then stop the log until an operator came.

**Test.** `RejoinCheckTest.knownIssueAmongFiveNodesAnOldDiskBesideALaggardPassesForASecondLaggard`.
