# vault-13: a worker of a copied log joined the original

**Found by** an independent test of the bucket and the operator's tools, `vault-13`.

**How it showed.** A staging worker on a snapshot of the log's disks joined production, and wrote its deltas to the copy. Production's log then gave back none of 360 acknowledged calls. A copy that won a claim also put the original's workers out.

**Cause.** The copy has the original's keys, and its roster names the original's workers. A leader admitted whoever knew its generation, and a member left on any worker's word.

**Fix.** A joiner appends a record that names its own incarnation and the leader's, and the leader reads that back from its own log (`JoinProof`). A joiner whose record is not there is told that nobody leads it, and claims its own log. A worker follows a new leader only once it has read that one's claim (`SharedLogCheck`).
The members of the last roster need no proof, so no takeover waits for one.

The proof made a cold start a little later, and so `StateSearchTest` met an older fault. A new leader's first snapshot waited for the stream with the code, which no snapshot needs. That stream is now checked apart.

**Test.** `CopiedLogTest` runs both logs on one simulated network.

**Cost.** One small append and one read for each process that joins, and one read before a worker follows an announcement. `Join` has a new field, which 0.4.0 drops. A joiner of 0.4.0 is still believed until the cluster version is 18.
