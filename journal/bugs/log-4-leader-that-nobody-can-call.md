# A leader that its followers could not call kept its streams

This is a variant of log-4, with the cut in one direction only.

**How it showed.** A firewall dropped the other two log nodes' connections to the leader of the control stream, and let its own pass. Nobody was served until the cut healed.
A cut of only the brokers' ports did the same.

**Cause.** Kafka replaces a leader only when the controller stops hearing from it. This one went on sending heartbeats. It dropped both followers from the in-sync replicas, and then refused every append.
Workers could reach it, so they did not move its streams either, nor could they have: Kafka elects on request only among those in sync.

**Fix.** The follower that was dropped last is an eligible replica: nothing was acknowledged after it left. If its broker runs, it should be back in sync in a moment. If it is not after 3 s, the active controller
makes it the leader, and the old leader an eligible replica (`Handovers`). That is what Kafka does when it fences a leader, so no record depends on the suspicion being right.
The wait doubles while no follower catches up, since they may only be slow. If two replicas are eligible, each gets its turn.

**Test.** `HandoversTest`, and `LeaderElectorTest` on real log nodes.

**Cost.** The streams go back to their preferred leader about once a minute, so while such a cut lasts, the pause recurs. In one cut of 125 s, small requests paused at 0, 36, 52 and 112 s,
for 4.3 to 4.5 s each time. Large requests, which use more streams, waited 7 to 9 s at the first cut. Freezing the leader or both followers for 1.5 to 4 s caused no handover.

**Still open.** In a ring of three one-way cuts, the eligible replica may be the one that cannot call the controller, and so is fenced. That stream then waits for a cut to heal, since the third replica may lack records.
Under either other controller it would be served, so we tried having the controller resign. It won all five elections that followed, and we took that out again.
