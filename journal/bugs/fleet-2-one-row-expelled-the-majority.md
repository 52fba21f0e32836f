# Six workers expelled the other twenty-four

**Found by** an independent test of many workers, `fleet-2`.

**How it showed.** The leader's row was cut off from the rest. It took every partition, and the 24 others answered 503 while the cut lasted.

**Cause.** A claimant counted its support among its row and its column, and the row alone is half of those.

**Fix.** It pings every member, and counts them all. Above 129 workers it counts a random sample of 128.
A member whose parent is late also pings the leader. Without that, a side with the whole row and column still took over, since nobody on the other side watched the leader.

**Tests.** `theLeadersRowsLeaveALiveMajorityAlone`, in the simulator.

**Cost.** Above 24 workers a claim waits for new connections to up to half of the cluster. No format changes.
