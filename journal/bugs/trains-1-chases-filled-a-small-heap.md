# trains-1: chases filled a small heap

**Found by** an independent test of [the fix for long chases](core-3-long-chase-began-again.md), which caused it.

**How it showed.** Twelve calls each kept a table of 30 MB in a local variable, and followed 30 references. Workers of 256 MB ran out of memory in three runs of three.

**Cause.** On a slow host a chase has its request's full limits. Its frames kept the table while it waited for a link, and other requests ran meanwhile. No heap dump was taken.

**Fix.** A chase ends if one step allocates more than `budgetBytes`. Its request then goes on by strikes.

**Test.** `LongChainsTest.aChaseKeepsNoStepThatAllocatedMoreThanTheBudget`.

**Cost.** Such a request runs once for each link, as it did in 0.3.0. No format changes.
