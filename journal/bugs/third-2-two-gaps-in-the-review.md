# A new field stayed zero, and a null passed the review

**Found by** an independent test of the second fixes: `third-2` and `third-4`.

**How it showed.** `try { tries++; limit = 100; parse(s); }` left a new `limit` at 0 in stored objects. A Kotlin run that had tested `buyer.mail` and kept `friend.mail` was stranded by a deploy that took the null out.

**Cause.** Arithmetic, jumps and reads of the object's own fields counted as instructions that may throw. A test of a property counted for every object that has it.

**Fix.** Those instructions do not throw. A test counts only for the same variable, or the same property of one.

**Tests.** `DeployTest.anAssignmentInATryCountsIfNothingBeforeItCanThrow`, and a case of `KotlinEditsTest`, which was first run with the fix.

**Cost.** Nothing.
