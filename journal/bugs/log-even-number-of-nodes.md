# An even number of log nodes could wait for ever after a blackout

**How it showed.** By reading. Four nodes stop at once, and the leader of the controllers has a record that the others lack. It starts, and so does one of the three. Two of four elect nobody, so that one never catches up, and the other two wait for it.

**Cause.** `RejoinCheck` let fewer than half of the nodes run while they are behind. What matters is that they are no majority, and of an even number half is none.

**Fix.** Half may run. Every majority still has a node that has reached the mark, and that votes for no shorter log. Nothing changes for three nodes or five.

**Test.** `RejoinCheckTest.afterABlackoutOfFourNodesAMajorityStarts`.
