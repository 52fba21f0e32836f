# A log node that crashed beside a silent one waited for it

An independent check of clients' records found it: `check-6`.

**How it showed.** One log node was cut off. Five seconds later a second was killed, and started on its own disk. Nothing was answered until the cut healed.

**Cause.** The third vouched for it only after a minute of the first one's silence, since an earlier pledge would stop the log if the cut moved.

**Fix.** [Tentative pledges](../390-tentative-pledges.md), which that page compares with the other options.

**Test.** `TwoNodesTest.eitherOfTwoCrashesSoonAfterTheThirdFellSilent`, and `aNodeThatHasBrokenItsTentativePledgeWaitsForTheThird` for the history that must wait. `PledgeTest` has the model, and `PledgesTest` the marker.

**Cost.** A file of eight bytes in `/dev/shm` while a peer is silent, which stays until the next start if the node stops then. No stored format changes.

**What is left.** The node [still waits](../390-tentative-pledges.md#what-must-still-wait) if its host restarted.
