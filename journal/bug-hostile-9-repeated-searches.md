# hostile-9: a request searched two large entities a thousand times, and its replay stopped everybody

**How it showed.** One request took a new array from each of two large entities in turn. It ran for 60 s and committed. After a kill, other clients waited 121 s.

**Cause.** An array that leaves an entity is looked for in that entity's state, and only the last search was remembered. The replay then ran on the engine's thread,
so its first host was dismissed, and the next began again.

**Fix.** Each entity's search is remembered until an array joins some state (`ArrayOwnership`), so this request makes two. And nobody is dismissed for a long replay
([recovery-2](bug-recovery-2-long-replay-is-silent.md)).

**Still open.** A request that also stores an array in each call searches each time, free of charge, and everybody waits while it is replayed, once. Whether a search is
needed depends on the placement, so it cannot be charged. Charging every passing of an array by its entity's size would abort requests that logs of 0.2.0 hold as committed.

**Test.** `LargeEntitiesTest.eachIsSearchedOnceWhileNoArrayJoinsAState`.
