# values-4: storing over 256 values froze others

**How it showed.** A catalogue looked at the stock of 400 products, and stored their attributes. 144 of them could never be restocked.

**Cause.** The set of stored copies goes in every message. To bound it, `Borrows` joined its ranges, which pinned whatever had been borrowed in between.
It also pinned a copy that was stored and removed again in one request.

**Fix.** When the set passes its bound, or the entity removes something or is deleted, `Pins` drops the set, and finds the exact one by searching those entities
before the commit. The whole set then travels only on those last hops.

An object stays frozen only if two entities hold it at the commit. So a copy thaws if its original was a temporary object, has left its entity, or is in the
same entity, as after `best = judge.pick(offers)`. `Pins` counts the holders of copies, then asks each owner whether it still has the original, and then goes back to
thaw the rest. Where an entity may have one object twice, or a hash table goes by the frozen name, its state is encoded and decoded instead. The owner holds a map's entry if it holds the map.
If a map has passed too, its holder is unknown, so the copy of an entry stays frozen. So does whatever lies beneath that, or beneath a cache that was computed on a copy.
That is still open, and costs an abort, not a wrong answer. `StoredEntriesTest.knownIssueAnEntryStaysFrozenForItsOnlyHolderIfItsMapHasPassedToo` shows it.

That decoding could fail in reconnaissance, and with it the worker: two attempts with one request ID give the same names to different objects. It now aborts that
run, which had a conflict and would not have stood.

**A job of the same size still aborted** if it read each entity's list of plain objects and then had the entity change that list, since the outdated copies could form only 256 ranges.
They may now form 2,048, which is up to about 4 KB in each message of such a request. `ManyOutdatedCopiesTest` shows it.

**Test.** `values/only-what-is-stored-is-pinned` in the construct suite, with 1,000 separate copies, `values/returned-to-its-owner`, `values/stored-entries` and `values/held-by-one-entity`.
`MovedObjectsTest` runs such requests side by side, with crashes and replays.

**Cost.** That search, as in [values-1](bug-values-1-may-be-in-state.md). A hop to each worker that has a copy to thaw. A walk of an owner that may have let go of
the original, and a decoding of a holder that had to be searched.
