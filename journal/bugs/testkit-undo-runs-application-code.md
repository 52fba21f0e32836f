# `Testkit.plain` kept what the application's code did during an undo

**How it showed.** After an aborted request, an entity that counted the calls from a queue's comparator had a higher count than before it. A `LinkedHashMap` whose `removeEldestEntry` looks at the entry had lost one.
Workers were right, and the simulator blamed them.

**Cause.** The plain testkit puts a JDK collection back by emptying and refilling it. That calls comparators, `hashCode` and overridden methods, and their changes stayed.

**Fix.** `Rollback` goes on saving entities while it refills, and repeats the undo until nothing needs refilling. Meanwhile `removeEldestEntry` counts as false.

**Test.** `PlainTestkitTest.undoingAnAbortLeavesNothingOfTheCodeThatRefillingRuns`.

**What is left.** A queue or a sorted collection whose elements have changed their order since they were added is sorted afresh by the refill. Java does not say how such a collection behaves.
