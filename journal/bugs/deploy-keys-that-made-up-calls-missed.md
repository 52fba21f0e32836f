# Partly open: stored keys were missed after an accepted deploy

**Found by** the author of [the generated calls](../385-generated-calls-across-a-deploy.md), as K87.

**How it showed.** A key's prefix or shard changed, the deploy was accepted, and look-ups then missed. The key had a format that was checked, or was sealed, or the code began only at a thousand keys. Nested maps that changed places, and a Bloom filter's new seed, passed too.

**Cause.** Made-up arguments never reached that code. Keys that share a part or a bit made the two states differ in their values, and one chance collision made a workflow look edited. A workflow that had passed a limit 16 times was also left out of all later histories.

**Fix.** [Further histories](../700-what-a-review-cannot-see-in-code.md#stored-keys) take their arguments from a sample of the state, or begin with it. Small states are compared too, and a rare difference no longer excuses many misses.

**Test.** `MisplacedKeysTest.storedKeysShowWhatMadeUpOnesCannot`, and three rows of `onlyAnEditThatLosesKeysIsRefused`. `knownIssueTheTrialMisjudgesSomeEdits` has what is left.

**Cost.** A deploy of edited code reads the snapshot's indexes and about 8 MB of it, and its trial may do three times the work.
