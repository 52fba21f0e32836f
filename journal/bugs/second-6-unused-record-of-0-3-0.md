# A record that 0.3.0 never made moved the parts of a constant

**Found by** an independent test of the fixes of the review, `second-6`.

**How it showed.** [The edit of `reviews-6`](reviews-6-value-record-moves-places.md) was still refused if 0.3.0 had run a version that declared the record and never made one. 0.3.0 accepts it.

**Cause.** A class is numbered in the series of its first layout, and 0.3.0 gave such a record an identity.

**Fix.** A jar from before 0.3.1 numbers its parts in its own way, so the series are free to choose until the first later deploy. That deploy marks each class that is then a value record, or a record that is never made.
The mark overrides the layouts before it. Rewriting those layouts in its place would misread any object that was stored in one.

**Test.** `RecordConstantsTest.aRecordThatAJarOf030NeverMadeHasHadNoIdentity`, which failed before.

**Cost.** A new sort of entry in the dictionary of a jar from 0.3.1 on. Stored state does not change.
