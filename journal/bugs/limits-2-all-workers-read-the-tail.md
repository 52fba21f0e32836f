# limits-2: every worker read the control stream's tail, again and again

**Found by** the main job on 128 machines, and repeated by an independent test of the limits, `limits-2`.

**How it showed.** One killed leader stopped all sales for 67 s. With 40 workers, a log that was frozen for 10 s gave no answer for minutes afterwards.

**Cause.** Every claimant read the tail, and every outsider the whole stream, every 200 ms. Timeouts counted from the first alarm, whatever the progress. A fetch of over 700 ms was thrown away, and asked of all three replicas.

**Fix.** Only the winner reads the tail, and the others read [an outline](../580-outlines.md). A read goes on from what it has, and stops once nobody waits for it.
A claimant's timeout counts from its last new record, and the losers wait while it answers as a member. A fetch whose bytes are still coming is made once more, with a long timeout. At most 32 MB of input lie inside the tail's manifests.

**Tests.** `TakeoverReadsTest` bounds what six kinds of change may read, now that each simulated log node has one shared rate.

**Cost.** A few dozen bytes in each of the leader's records. A winner other than the leader or its first successor makes two small reads more.
