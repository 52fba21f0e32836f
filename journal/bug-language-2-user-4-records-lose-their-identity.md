# `==` was false of one record, which an earlier version had stored as copies

**Found by** independent tests of the language and from a user's side: `language-2` and `user-4`.

**How it showed.** An entity stored `Plan.FREE`, and one `Card` in both a list and a field. After a deploy with the first `==` on them,
a free account was billed, and `removeIf(card -> card != preferred)` removed every card. Made a class, such a record silently became two objects.

**Cause.** A record whose identity one version never observes is stored as copies. The next version took each copy for an object of its own.

**Fix.** Such an object is now marked as having lost its identity, in memory, in messages and in stored state. A comparison that cannot be decided aborts (`Lookalikes`).
A deploy that makes the class changeable is refused if an entity holds copies that may be one (`IdentityChanges`). [Page 320](320-records-stored-as-copies.md) has the options.

**Tests.** `RecordIdentityTest`, which failed before with the wrong answers above.

**Still open.** If two *entities* held one value record and a deploy makes it a changeable class, each owns its copy. A change then commits to one, where it would abort for a shared object.
`knownIssueAChangeToARecordThatTwoEntitiesHeldReachesOnlyOne` shows that. And copies that 0.3.0 has already stored again with an identity cannot be told from other objects.
Nor can the copy of a constant that has since been edited or has gained a component, so `==` with that constant is false (`reviews-7`). Aborting there would abort the comparison of every old object with a constant, and was not built.

**Cost.** Each such object takes a byte more in storage, and about 72 in a weak table while it is in memory. Time was not measured.
Stored state has the new tag 69, and the dictionary a new sort. Only jars from 0.3.1 on write either.
