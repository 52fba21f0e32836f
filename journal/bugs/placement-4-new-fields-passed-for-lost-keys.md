# An empty new field passed for a lost key

**Found by** an independent test of [a review's generated calls](../385-generated-calls-across-a-deploy.md), `placement-4`.

**How it showed.** New orders got another prefix, and a total that `baton each` was to fill. The deploy was refused for `keyPlacement`, although nothing looked an order up by its key.

**Cause.** Values had moved, and an answer differed. Nothing tested whether the first caused the second.

**Fix.** The call runs once more, on the old state with each entity's new fields taken from its twin in the new state. If it then answers rightly, no key was lost.
The opposite control, to empty those fields in the new state, was not built: an empty `prefix` would explain a real loss.

**Test.** `MisplacedKeysTest.onlyAnEditThatLosesKeysIsRefused`, with two edits that pass now, and two with a new field that must not.

**What is left.** Only an entity's own fields are filled. A key that changes on purpose, as with a new season, does miss the stored ones, and only its author can say that this is meant.

**Cost.** One more generated call for each that differs. No format changes.
