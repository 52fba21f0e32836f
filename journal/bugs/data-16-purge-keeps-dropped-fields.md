# data-16: a purge kept the values of dropped fields

**How it showed.** After `deploy --drop Buyer.email` and a purge that succeeded, the address was still in the log and in the store.

**Cause.** An entity keeps its bytes until it is next changed, and bases and compaction only copy them.

**Fix.** A purge first reads the latest snapshot, if any field was ever dropped. For each entity that still has such a value it submits an internal call, `Rewrite`, which stores the entity anew.
That is a logged transaction, so replay and standbys agree with it. If one fails, so does the purge, and it names the entity. The periodic purge does the same.

**Test.** `StoredValuesTest.aRewriteLeavesOutDroppedValuesAndNothingElse`, and on a real process `FeedAndBackupTest.aPurgeRemovesADroppedField`.

**Cost.** Each worker that purges the log decodes the whole state once for each version, if a field was ever dropped. Each rewrite takes a position and leaves a reply, like a wake.

**A pending effect's body** is text that was made when it was sent, and the contract promises its receiver that text. A purge used to succeed although it held a dropped component.
It now erases all else, and then fails and names the entity, until the effect has its answer. That takes a second pass over the state.
The tests are `StoredValuesTest.aPendingEffectsBodyShowsItsDroppedComponent` and `FeedAndBackupTest.aPurgeFailsWhileAPendingEffectHoldsADroppedField`.
The command stopped at that failure, and so left the old copies in every other worker's store. It now purges those first (`PurgeCommandTest`).

`RewriteTest` runs rewrites among reads and writes on simulated workers, with crashes within batches and replays on other numbers of workers. It found no fault.
A real cluster did: the purge also reads forms that have since been replaced, and failed on one that held a class which a deploy had removed (`aPurgeGetsPastAFormThatHoldsALostClass`).
