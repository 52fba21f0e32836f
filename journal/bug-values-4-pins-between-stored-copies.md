# values-4: storing over 256 values froze others

**How it showed.** A catalogue looked at the stock of 400 products, and stored their attributes. 144 of them could never be restocked.

**Cause.** The set of stored copies goes in every message. To bound it, `Borrows` joined its ranges, which pinned whatever had been borrowed in between.
It also pinned a copy that was stored and removed again in one request.

**Fix.** When the set passes its bound, or the entity removes something or is deleted, `Pins` drops the set, and finds the exact one by searching those entities
before the commit. The whole set then travels only on those last hops.

Nor is an original pinned if only its own entity holds the copy, as after `best = judge.pick(offers)`. That entity's state is encoded and decoded once before the
commit, which makes the two one object again (`ReturnedCopies`). A copy still stays frozen if its original was only a temporary object, or if it lies beneath one that stays so.

**Test.** `values/only-what-is-stored-is-pinned` in the construct suite, with 1,000 separate copies, and `values/returned-to-its-owner`.

**Cost.** That search, as in [values-1](bug-values-1-may-be-in-state.md). An entity that stores a returned copy is walked three times more, and decoded.
