# `==` was false of one record, which an earlier version had stored as copies

**Found by** independent tests of the language and from a user's side: `language-2` and `user-4`.

**How it showed.** An entity stored `Plan.FREE`, and one `Card` in both a list and a field. After a deploy with the first `==` on them,
a free account was billed, and `removeIf(card -> card != preferred)` removed every card. Made a class, such a record silently became two objects.

**Cause.** A record whose identity one version never observes is stored as copies. The next version took each copy for an object of its own.

**Fix.** Such an object is now marked as having lost its identity, in memory, in messages and in stored state. A comparison that cannot be decided aborts (`Lookalikes`).
A deploy that makes the class changeable is refused if an entity holds copies that may be one (`IdentityChanges`). [Page 320](../320-records-stored-as-copies.md) has the options.

**Tests.** `RecordIdentityTest`, which failed before with the wrong answers above.

**Still open.** Copies that 0.3.0 has already stored again with an identity cannot be told from other objects. [A later fix](reviews-7-copies-of-records.md) covers copies in two entities, and those of an edited constant.

**Cost.** Each such object takes a byte more in storage, and about 72 in a weak table while it is in memory. Time was not measured.
Stored state has the new tag 69, and the dictionary a new sort. Only jars from 0.3.1 on write either.
