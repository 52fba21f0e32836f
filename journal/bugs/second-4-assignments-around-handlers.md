# A new field's value was misread around a handler

**Found by** an independent test of the fixes of the review, `second-4` and `second-5`.

**How it showed.** A flag that a constructor sets only after a successful parse was true in every stored object. A field that a `finally` assigns stayed zero.

**Cause.** "Always assigned" followed no handler, and `javac` copies a `finally`, so there were two assignments.

**Fix.** An assignment stands alone if all of its copies are alike, and no handler reaches a return without one. The same test's `second-1`, `second-2`, `second-3` and `second-6` stay open. The first three are as in 0.3.0, and came back with the fixes of false refusals. The last is new.

**Tests.** `DeployTest.anAssignmentCountsInAFinallyButNotWhereAHandlerPassesItBy`.

**Cost.** Nothing.
