# A read ended the console's doubt

**Found by** an independent test of the fixes, `tabs-2`.

**How it showed.** A payment timed out. The operator called a read to look, and sent the payment again. It ran twice.

**Cause.** The read had the ID in doubt, and the page took its result for the missing reply. The retry then got a new ID.

**Fix.** The result of a read settles no ID.

**Test.** `ConsoleTest.aReadLeavesACallInDoubt`.
