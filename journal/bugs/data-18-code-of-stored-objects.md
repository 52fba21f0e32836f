# data-18: a deploy left out the code of pending effects

**How it showed.** A new version kept the record `Charge`, but no longer sent it. Each answer to a pending one aborted with "onAnswer was left out", so a paid order stayed unconfirmed.

**Cause.** The compiler keeps the methods of classes that an earlier version may have stored, but it found those only through the declared fields of entities.

**Fix.** It also counts every effect, and the type arguments of superclasses. The jar lists the classes whose methods were left out, and a deploy is refused if one of them is stored.

**Test.** `StoredValuesTest.aPendingEffectKeepsItsCodeWhenItIsNoLongerSent`, and the cases with `Half` in that class.

**A jar that 0.2.0 compiled** has no such list, so a deploy of one skipped the check. Its aborts show which methods it left out, and it is now refused if a stored object would lose one that it has.
Going back to a jar that has them all still works. The test is `StoredValuesTest.aJarOfVersion020MustHaveTheCodeOfStoredObjects`.
