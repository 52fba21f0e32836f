# A value record moved the other parts of a constant

**Found by** an independent test of the deploy's review, `reviews-6`. [Giving every record a place](language-6-user-9-comparison-renames-constants.md) caused it.

**How it showed.** An entity stored one `Plan` of a static list. Adding a `Money` field to `Plan` was refused, and so was replacing `new Money(0)` by `Money.ZERO`. 0.3.0 accepts both.

**Cause.** Value records were numbered along with the other parts, so one more or fewer moved all that came after it.

**Fix.** They have a series of their own. A class stays in the series of its first layout in the dictionary. Going by whether it is a record now would have been shorter, but making it a class would then move places.

The script still failed after that, since its first version declared `Money` and never made one. Pruning had replaced the record's `equals`, which then counted as its own and gave it an identity.
So its constants would also have been stored by name for good. An `equals` that never returns no longer counts. A record that 0.3.0 treated in that way has still had an identity.

**Tests.** `RecordConstantsTest.aValueRecordThatIsAddedOrSharedOrMadeAClassMovesNoOtherPart` and the one after it. Both failed before.

**Cost.** Such parts have names like `PLANS#r2` in the dictionary of a jar from 0.3.1 on. Stored state does not change.
