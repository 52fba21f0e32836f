# The last voter could lead an epoch that had had a leader

**How it showed.** `LostDiskTest.theNodesNameTheWayBack...` hung once. Two disks were empty, and the third node was started with `--trust-disk`. Its controller's log then had two leaders of epoch 1.
One empty node still named the first, which therefore waited for ever.

**Cause.** As far as the files show, the node had stood in that epoch and lost. Kafka resumes such a candidacy at a start, and as the only voter it won.

**Fix.** A node that makes itself the only voter first leaves the last epoch that it or any other node knows (`SoleVoter`).
At first it went only by its own. But an empty disk may have heard of a later leader, whose disk was then lost too, and Kafka crashed on it when that epoch got a second leader.

**Test.** `SoleVoterTest`, and `LostDiskTest.theLastDiskLeadsALaterEpoch...` on real nodes.
