# Three edits passed the review by an indirection

**Found by** independent tests of deploys. All were known issues.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `==` between a stored record and its edited constant was false if that came from a list, an array or a parameter. | Only a test that named the static counted. | An operand that cannot be traced may be any static of its type, or an element of one (`ComparedStatics`). | `RecordIdentityTest.anEditedConstantMayNotBeComparedByWayOfOtherCode` |
| An index changed its type behind a generic helper that computes its name, and its calls aborted. | Only a helper that passed its parameter on was followed. | Any generic helper is followed with its caller's texts. If the name cannot be worked out, those texts stand for it. | `IndexHelpersTest` |
| A large new field took a nearly full entity past its limit. | Only the growth was counted. | The entity's size counts too. | `LargeInitialValuesTest.aSmallerGrowthMayNotTakeAnEntityPastItsLimit` |

Every case of those tests failed before.

**What is left.** A value of up to 256 bytes is not counted, since [every new field would then need a search of the state](bug-edits-4-added-field-filled-the-heap.md).

**Cost.** A deploy that edits a copied constant needs `--drop Class.objectIdentity` even if the untraced `==` never meets that constant. The size goes by the default of `valueBytes`, so crossing 16 MB needs `--leave-empty` under a higher limit too. No format changes.
