# A `final` local changed its value in a waiting run

**Found by** an independent test from a user's side, `user-2`.

**How it showed.** A run charged `final long deposit = 5000`, waited, and refunded 8000 after a deploy. An edit of `final long fee = 100` in an entity changed every stored object likewise.

**Cause.** javac copies such a constant to each use, so the new code never reads what was stored.

**Fix.** The compiler notes each field, and each variable at a wait, that only ever gets one literal (`Literals`). A folded one must have had that value in every earlier version, or the deploy is refused.
Making the run keep its value is not possible from class files, since `2 * deposit` is folded too.

**Tests.** `FoldedConstantsTest`, of which eight cases failed before.

**Cost.** Those edits are refused, even if the run does not use the constant after its wait. A local with a literal that nothing reads looks the same. Renaming either goes through.
A dependency's fields are left out, since its user could not edit them. The jar has a new resource. Jars from before 0.3.1 have none, and are not compared.
