# An inner object of a `Deletable` could not be stored

**Found by** an independent test of the fixes of deploys, `redeploy-1`.

**How it showed.** An order that stored a `Cart.Line` aborted with `baton.Unsupported`. It commits on 0.3.0.

**Cause.** [The compiler gave the line a reference to its cart](user-10-11-enclosing-objects.md), and no other entity may store one to a `Deletable`.

**Fix.** It adds none if the entity may be `Deletable`.

**Test.** `InnerClassesTest.anInnerObjectThatDoesNotUseItsDeletableMayBeStoredElsewhere`, which failed before.

**Cost.** Such a class cannot begin to use its entity once it is stored, as in 0.3.0.
