# hostile-9: a request searched two large entities a thousand times, and its replay stopped everybody

**How it showed.** One request took a new array from each of two large entities in turn. It ran for 60 s and committed. After a kill, other clients waited 121 s.

**Cause.** An array that leaves an entity is looked for in that entity's state, and only the last search was remembered. The replay then ran on the engine's thread,
so its first host was dismissed, and the next began again.

**Fix.** Each entity's search is remembered, along with the arrays that have joined some state since (`ArrayOwnership`), so this request makes two, even if it stores an array in each call. And nobody is dismissed for a long replay
([recovery-2](recovery-2-long-replay-is-silent.md)).

An array that may have been in a state still needs a search each time. Whether it does depends on the placement, so no logged limit can count it. Charging every passing of an array by its entity's
size would abort ordinary requests, some of which logs of 0.2.0 hold as committed. So the rehearsal, where every such request ends up, bounds the bytes that it searches. Beyond that the request aborts,
and the log keeps the abort, as for [one that does not fit](scheduler-5-wide-request-is-never-answered.md). A replay does not run it.

That limit at first aborted ordinary code. A job over 1,000 entities, each of which replaced a list of 100 strings and returned a new array, searched 1.2 GB, since every array was also looked for in
all that the transaction had removed so far. Each removed value is now walked once, and the exact search, newest first, is made only if that walk or a later addition has met the array.

Each stored array that left an entity also cost a search of it, so draining a queue of some 20,000 reached that limit. A search now notes which arrays it meets twice. Any other that a list, a queue or a hash map
lets go of is struck from what it found. The charges are as before, since the array is still searched for if it may be in the state.

**Still open.** An array inside a removed object, or from a tree, still costs a search (`RemovedArraysTest.knownIssue...`). That would take a count of references for every object.

**Test.** `RemovedArraysTest`, `LargeEntitiesTest.eachIsSearchedOnceWhileNoArrayJoinsAState`, `orWhileOnlyOtherArraysDo` and `aRequestThatSearchesWithoutEndAbortsAndIsNotReplayed`.

**Cost.** A new limit: 8 bytes for each allowed loop turn and twice `budgetBytes`, which by default is about a gigabyte. At the speed of the first reproduction that is some ten seconds.
