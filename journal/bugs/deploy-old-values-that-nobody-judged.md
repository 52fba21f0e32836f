# Old units in an ended run's result, and in code that 0.4.0 had kept

**Found by** an independent test of the rules for migrations, beside `rollout-5`, and by the author of the fix for `releases-5`, who left it as an expected failure. A test of the fix, `text-results`, got a text past it through an interface, and with a later reader.

**How it showed.** A `Run<Long>` had ended with 25. A migration to cents was accepted, and a workflow then charged `result()`: 25 cents for $25. In the other, 0.4.0 had accepted a migration beside a move. After the upgrade the move was deleted, and the revived code charged the same.

**Cause.** The search looked for waits and effects by their kinds, and a result has no kind of its own. A version that 0.4.0 kept began with an empty history.

**Fix.** A stored result is one more holder of old values, and `migrateResult` is the way forward. A version without a history is presumed to be older than each migration that its class files do not rule out, which counts once a wait loses its move. [Page 700](../700-what-a-review-cannot-see-in-code.md) has the options.

**Test.** `OldMeaningsTest`, which pastes the migration that the refusal prints.

**Cost.** A migration that computes now needs `migrateResult` or the flag while a run with a number as its result is stored. A jar has one more small resource, and a kept version's history one more list.
