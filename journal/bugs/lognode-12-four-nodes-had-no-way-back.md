# Four log nodes had no way back from two lost disks

An independent test of the log found it: `lognode-12`.

**How it showed.** Two disks of four were emptied. Each stream had a whole copy, but `baton trust-disk` on either survivor or both brought only `Most log nodes have lost their disks`.

**Cause.** A trusted node made itself the only voter only if no other node had a vote.

**Fix.** It does so whenever the majority is lost and no controller's log is further (`RejoinCheck.soleVoterAmong`). Of equals only the first may, or two that were trusted together would each begin a history.
The message names that node. The other survivors follow it, and keep their records.

**Test.** `RejoinCheckTest.onlyOneSurvivorMayGoOnOnceTheMajorityIsLost`, and on real nodes `test_four_log_nodes_have_a_way_back_from_two_lost_disks`.

**Cost.** None. No format changes.
