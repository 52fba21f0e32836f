# A request without pins ended its worker

**Found by** CI, in seed 113 of `FaultCampaignTest.everyHeuristicMeetsManyCrashes`. It came with the fix of `ledger-1`, and no release had it.

**How it showed.** A `NullPointerException` on a host's thread.

**Cause.** A request that waits for a crowded cohort gives up its cold pins, but one may join before it has a list of them.

**Fix.** Such a request has nothing to give up.

**Test.** That seed, which is `bin/baton simulate faults --races --eager --seed 113`.

**Cost.** None.
