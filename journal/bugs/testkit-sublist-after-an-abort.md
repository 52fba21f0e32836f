# A stored `subList` threw in `Testkit.plain` after an abort

`mvn -pl sdk/testkit -am test -Dtest=PlainTestkitTest`

**How it showed.** A request added to a list and aborted. The next one read a stored `subList` of that list, and got a
`ConcurrentModificationException`. A worker gives the elements, so the judge of every result was the one that was wrong.

**Cause.** The testkit undoes an abort in place, through the collections' public methods. That cannot put back a list's count of changes.

**Fix.** After an undo, the testkit asks each collection that it saved for an iterator. If one refuses, it runs all committed
transactions again in an empty world. Replaying after every abort would be simpler, but quadratic, and the fault checkers see many thousands of aborts.

**Test.** `aStoredSubListIsValidAfterAnAbortThatChangedItsList`, which was the known issue's test.

**Cost.** The testkit keeps every committed call and its facts.
