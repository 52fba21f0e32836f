# A claim gave up while Kafka was still failing over

**How it showed.** Commit 7f73740f cut the log's outage in `EvictionTest` from 3 s to 2.1 s, and 0a13205c had switched off late appends there.
With 3 s again, a leader that had lost a worker left its generation, and its clients had to retry elsewhere. No answer was wrong.

**Cause.** A claim was given 4 s. But Kafka may need 3.6 s to replace a node, and an append that begins just before that takes 2 s more to time out.

**Fix.** A claim is given 6 s, which is also what every other use of the log gets.

**Test.** `EvictionTest.aClaimOutlastsALogThatFailsTogetherWithAWorker`, with 3 s, and both with and without late appends.

**Cost.** A worker that claims while it is cut off from the log holds its clients' requests 2 s longer before it refuses them.

**Not undone.** `aMinorityThatTakesOverKeepsItsClientsRequests` still has no late appends. With them, the majority's claim lands although its cut from the log lasts.
The minority cannot tell that from a majority that is alive, so it rightly steps aside, and its client gets a retryable error.
