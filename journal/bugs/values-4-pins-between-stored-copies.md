# values-4: storing over 256 values froze others

**How it showed.** A catalogue looked at the stock of 400 products, and stored their attributes. 144 of them could never be restocked.

**Cause.** The set of stored copies goes in every message. To bound it, `Borrows` joined its ranges, which pinned whatever had been borrowed in between.
It also pinned a copy that was stored and removed again in one request.

**Fix.** When the set passes its bound, or the entity removes something or is deleted, `Pins` drops the set, and finds the exact one by searching those entities
before the commit. The whole set then travels only on those last hops.

An object stays frozen only if two entities hold it at the commit. So a copy thaws if its original was a temporary object, has left its entity, or is in the
same entity, as after `best = judge.pick(offers)`. `Pins` counts the holders of copies, then asks each owner whether it still has the original, and then goes back to
thaw the rest. Where an entity may have one object twice, or a hash table goes by the frozen name, its state is encoded and decoded instead. The owner holds a map's entry if it holds the map.

At first the copy of an entry stayed frozen whenever a map had passed too, even if it was only looked at. The search now notes whether any entity holds the copy of a map, and the entries thaw if none does.
A map that moves counts only if it has a borrowed entry. We compared 1,080 random requests that pass maps, views and entries among three entities, each followed by nine changes, with the plain run.
This turned about 70 aborts into commits, and added no difference. With it or without, 61 replies differed, each after a `put` into a map. In those that we read, another entity had stored an entry
from a copy of that map, and the entry kept its old value. Java [leaves that unspecified](../../docs/java-corners.md#what-java-leaves-unspecified).

A second reader found a result that depended on placement. The copy of an entry stayed frozen if it came back to the entity that had lent it, whether or not that entity held the map.
But a frame that has travelled lends in no entity's name, so the same copy then thawed: a later change aborted on one worker, and committed on two.
The copy now stays frozen for that reason only if the entity holds the original or its map. `deliverAndTakeBack` in `values/stored-entries` shows it.

**Still open.** A copy of an entry does not say which map it is from. So it stays frozen if its map has moved, if it was taken from a copy of the map, or if the request has stored a copy of any map or set.
So does whatever lies beneath it, or beneath a cache that was computed on a copy. That costs an abort, not a wrong answer. To be exact, each entry would have to carry its map's name, and a map that moves would need one.
`StoredEntriesTest.knownIssueAnEntryStaysFrozenForItsOnlyHolderIfTheCopyOfAnyMapIsStoredToo` shows it.

That decoding could fail in reconnaissance, and with it the worker: two attempts with one request ID give the same names to different objects. It now aborts that
run, which had a conflict and would not have stood.

**A job of the same size still aborted** if it read each entity's list of plain objects and then had the entity change that list, since the outdated copies could form only 256 ranges.
They may now form 2,048, which is up to about 4 KB in each message of such a request. `ManyOutdatedCopiesTest` shows it.

**Test.** `values/only-what-is-stored-is-pinned` in the construct suite, with 1,000 separate copies, `values/returned-to-its-owner`, `values/stored-entries` and `values/held-by-one-entity`; `StoredEntriesTest`.
`MovedObjectsTest` runs such requests side by side, with crashes and replays.

**Cost.** That search, as in [values-1](values-1-may-be-in-state.md). A hop to each worker that has a copy to thaw. A walk of an owner that may have let go of
the original, and a decoding of a holder that had to be searched.
