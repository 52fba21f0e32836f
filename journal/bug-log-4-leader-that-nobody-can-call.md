# A leader that its followers could not call kept its streams

This is a variant of log-4, with the cut in one direction only.

**How it showed.** A firewall dropped the other two log nodes' connections to the leader of the control stream, and let its own pass. Nobody was served until the cut healed.
A cut of only the brokers' ports did the same.

**Cause.** Kafka replaces a leader only when the controller stops hearing from it. This one went on sending heartbeats. It dropped both followers from the in-sync replicas, and then refused every append.
Workers could reach it, so they did not move its streams either, nor could they have: Kafka elects on request only among those in sync.

**Fix.** The follower that was dropped last is an eligible replica: nothing was acknowledged after it left. If its broker runs, it should be back in sync in a moment. If it is not after 3 s, the active controller
makes it the leader, and the old leader an eligible replica (`Handovers`). That is what Kafka does when it fences a leader, so no record depends on the suspicion being right.
The wait doubles while no follower catches up, since they may only be slow.

**Test.** `HandoversTest`.

**Cost.** Kafka gives a stream back to its preferred leader once a minute, so while such a cut lasts, the pause of about 5 s recurs.
With several cuts at once, the eligible replica may be the one that cannot reach the controller. That stream then waits for a cut to heal, since the third replica may lack records.
