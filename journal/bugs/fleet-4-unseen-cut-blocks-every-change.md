# A cut that nobody noticed blocked every planned change

**Found by** an independent test of many workers, `fleet-4`.

**How it showed.** The leader of 30 workers was cut off from a member outside its row and column. Calls were served, but no deploy, join or leave ended.

**Cause.** Plans, handovers and requests to the leader go straight between the two, and only the links that carry messages were pinged.

**Fix.** The leader pings each member that a plan has waited for, and a member pings the leader while it keeps asking it for something. One of the two then goes, as after any cut. To ping all pairs always would undo what the grid saves.

**Test.** `CUT_PAIR` of `bin/baton simulate faults --lasting`, with its planted bug, and `EvictionTest.aMemberLeavesThoughItIsCutOffFromALeaderThatIsNoNeighbour`.

**Cost.** The leader connects to the second port of each member that takes over 0.8 s to warm up. No format changes.
