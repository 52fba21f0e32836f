# What happens to a copy is told to its owner

**To repeat it:** `bin/baton differ values/cache values/entries values/stored-entries`, and `LibrariesTest`, `MovedObjectsTest` and `ManyNotesTest`.

## The problem

A getter's caller gets a frozen copy. Two things can still happen to it, and the original heard of neither.

- **A cache is filled.** The write was dropped, and 1,700 lines of the compiler tried to prove that harmless. After [four rounds of fixes](bugs/compiler-11-cache-forgets-first-value.md), four tests still showed
  wrong answers, and five showed needless aborts.
- **An entry is passed on.** An entry of a map's copy had no link to the original, so it missed a later `put`. Apart from that, `unmodifiableMap` gave snapshots where the JDK gives live entries,
  which was wrong within one loop.

## Options

| option | result |
| --- | --- |
| One more analysis for each case | Each simple rule that closed a case made correct code abort. That page has them. |
| Treat a cache as ordinary state | In a trial, all ten `values/caches` programs aborted on ordinary reads. |
| Send the cached value to the owner | Not built. It would run no method twice, but a value of any size would go in every later message. |
| **Send a note, and run the filling method on the original** | **Chosen.** The 56 requests of those programs that were allowed to abort must now give Java's answer, and do. |

## The rule

`BorrowNotes` holds the borrowed object's number, the filling method or the entry's index, and the numbers of what is borrowed along with it. A note is applied to the original before its owner runs again,
or at the commit. The original cannot have changed, so the value is the same. Stored copies get the notes at the commit, since they may thaw, and a copy gets them before it is cloned.
The repeat counts towards no limit, since whether it happens depends on placement.

An entry is then borrowed like one that its owner lent. A `put` of that key outdates the copies, as a change to a collection does, so reading one aborts. A `put` in a later request aborts if another entity has stored the entry.
Making that `put` succeed would mean a write to every holder, which is the sharing that Baton does not have. Whoever holds a map now counts as holding its entries, so an entry thaws exactly when one entity has it alone.

## Wrong guesses

- **A write to a copy needs no journal entry,** since undo leaves no state with that copy. A random program found otherwise within 2,400 requests, in the mode that rewinds: after a message from another run of the request, a part of
  a state had a borrowed name, passed for a copy, and kept a mark. Every change to a copy is now journalled. So an entity in which a copy is filled counts as written.
- **A read need note nothing.** It cannot change an entity, but it can pass a temporary object and then change it. A read now makes notes, and only skips the trip at the end.
- **Each owner can scan all notes.** That is quadratic, and the limit that bounded it refused a sum over 10,000 shops. `NoteQueues` sorts each note once, and a note counts 64 bytes as allocated. 90,000 work.
- **An entry can simply be frozen.** Then a loop that passes entries on, followed by a `put`, aborts, and it had worked.
- **A repeated method makes an equal value.** Not if it makes a lock, which draws an ID. Such a lock now takes its frozen name as its ID.

## What it costs, and what is left

A getter's caller becomes a writer once for each clearing, as in Java, and visits the owners before it commits. A request that borrows nothing pays nothing, and its messages are the same.
An entry of a read-only view can no longer be stored by the entity that took it, as that of the map itself never could.

An object that is frozen for good still stores nothing, so its clone starts with an empty cache. In Java the clone would have the value if anything had ever asked for it. That shows only if the clone is then changed without clearing.

The logs of 0.2 hold jars whose replay must give the same digests. `LegacyCaches`, `LegacyEntries` and `LegacyLocks` keep the run-time half of the old rules for those alone. `LegacyReplayTest` runs 42,000 requests on such a jar,
and compares a checksum of all replies and stored bytes with the one that 0.2.1 gave.
