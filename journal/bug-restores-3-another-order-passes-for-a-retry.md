# restores-3: a collection in another order passes for a retry

**Found by** an independent test of the client's fixes, `restores-3`. It is still open.

**How it showed.** `pay` declares two `Collection`s. After `pay([ann, bob], [1, 900])`, the call `pay([ann, bob], [900, 1])` under the same ID got the first reply. 0.3.0 gives 409.

**Cause.** [The order of a declared `Collection` is no part of a call's identity](bug-edges-1-what-the-first-fixes-broke.md), since the caller may have passed a set. JSON has one form for both.

**Options.**

- Undoing that is worse. A true retry with a `Set.of` from another JVM gets 409, whose advice is a new ID, and so runs twice. This bug needs a caller that misuses an ID.
- Sorting sets in the client was tried, and unpaired a map's views.
- The client could say which arrays are sets. That needs a new form of call, which workers of 0.3.0 would have to be spared. It has not been tried.

**Test.** `JsonTextTest.knownIssueAnotherListPassesForARetryWhereACollectionIsDeclared`.
