# A reply held something of its process, and the next replay stopped every worker

**Found by** an independent test of ordinary programs, `programs-1`, `programs-3` and `programs-4`.

**How it showed.** Nothing showed until one worker died. Then all others ended with `gave other results`, at every start. A client's bad input was enough.

**Cause.** A digest covers each byte of a reply, and three kinds of reply depended on the process.

- What an argument's constructor threw passed neither of the two places that reworded exceptions, so a failed cast kept the address of its class loader.
- The abort for a `LinkageError` quoted the JVM, with the same address. The compiler checked that a library's member exists, but not that it can be reached.
- A description counted the identity of empty arrays. The JDK shares one, and a decoded entity has its own.

**Fix.** `OutcomeFrame.aborted` rewords every exception, from compiler version 4. A linkage error gives only its class. The description asks the canonical form's `isEmptyArray`. `AccessRules` has the JVM's rules for access.
We found two more of the kind: a cast that `DateTimeFormatter.parse` wraps, and a Kotlin class with a space in its name. No list of wordings can be complete, so [the log now keeps the JDK's aborts](../590-one-digest-and-a-way-on.md), which also covers earlier jars.
The new check first kept `baton cluster up` from resuming the cluster of `programs-1`, since it compiles the old jar again. That refusal is now only printed.

**Test.** `ProcessComparisonTest`, with the cases `arguments-that-fail` and `what-only-a-live-entity-shows`; `AccessRulesTest`; `UnsteadyLogTest`.

**Cost.** The details of a linkage error are only in the worker's log.

`DrawnValuesTest` asserted that one empty array, twice in a result, arrives as one. Its probe now leaves empty arrays out of results. That is a weaker promise than 0.4.0 made, and a cost of this fix; the manual says so.
