# A default method called `count` linked to a stand-in's inner method

**Found by** an independent test of ordinary programs, `programs-2`.

**How it showed.** `lines.count()`, on a subclass of `ArrayList` with that default method, aborted with an `IllegalAccessError`. [Its message](replay-replies-with-words-of-a-process.md) then stopped the next replay.

**Cause.** The JVM looks in superclasses before interfaces, and found `Sequence.count`, which is private to its package.

**Fix.** `DeclareInherited` declares every method that the subclass of a stand-in has from the application's interfaces, abstract ones too. The private methods of the substitutes that are compiled with an application begin with `baton`.
Renaming the stand-ins' methods was rejected. Calls that 0.4.0 logged as aborted would have committed in a replay, and the next new name would bring the bug back.

**Test.** The case `inner-names-of-collections` of `DifferentialTest`.

**Cost.** One more frame for such a call. It needs a deploy with compiler version 4.
