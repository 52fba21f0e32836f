# An old call's tip became a discount

**Found by** an independent test of a service through many releases, `releases-10`.

**How it showed.** `bill(cents, tip)` became `bill(cents, discount, tip)`, with both optional. The deploy was accepted, and `[2500, 300]` billed 2,200.

**Cause.** The review compared places only in lists of one length, from the time when no parameter could be left out.

**Fix.** It compares every place of the longest call that fits both lists.

**Test.** `WorkflowParametersTest`.

**Cost.** None.
