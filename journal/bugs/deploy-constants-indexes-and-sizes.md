# Gaps in the review of constants, indexes and sizes

**Found by** independent tests of deploys. All were known issues.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `==` between a stored record and its edited constant was false if that came from a list, an array or a parameter. | Only a test that named the static counted. | An operand that cannot be traced may be any static of its type, or an element of one (`ComparedStatics`). | `RecordIdentityTest.anEditedConstantMayNotBeComparedByWayOfOtherCode` |
| An index changed its type behind a generic helper that computes its name, and its calls aborted. | Only a helper that passed its parameter on was followed. | Any generic helper is followed with its caller's texts. If the name cannot be worked out, those texts stand for it. | `IndexHelpersTest` |
| A large new field took a nearly full entity past its limit. | Only the growth was counted. | The entity's size counts too. | `LargeInitialValuesTest.aSmallerGrowthMayNotTakeAnEntityPastItsLimit` |
| If that deploy also removed a class, its review could fill the heap. | The search for the class decoded the entity with the new code first. | Sizes are checked first. | `StateSearchTest.anEntityThatANewFieldMakesTooLargeIsNotDecodedByTheNewCode` |
| Every edit was refused for a comparison that 0.3.0 had accepted. | It was checked against the version that made the copies. | A static that the running code compares, with the same value, is not checked against earlier versions. | `RecordIdentityTest.aComparisonThatTheRunningCodeHasDoesNotStopAnotherEdit` |

Every case of those tests failed before.

**What is left.** A value of up to 256 bytes is not counted, since [every new field would then need a search of the state](edits-4-added-field-filled-the-heap.md).

**Cost.** A deploy that edits a copied constant needs `--drop Class.objectIdentity` even if the untraced `==` never meets that constant. The size goes by the default of `valueBytes`, so crossing 16 MB needs `--leave-empty` under a higher limit too. The logged jar's note of its deploy, which is new in 0.3.1, gains those statics.
