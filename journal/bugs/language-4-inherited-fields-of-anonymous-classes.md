# A deploy emptied the inherited fields of anonymous classes

**Found by** an independent test of the language, `language-4`.

**How it showed.** An entity stored `new Voucher(5000) { ... }`. A deploy renamed `Voucher.cents` without `@Renamed`, was accepted
without a word, and the credit became 0. A field that was added to `Voucher` got no initial value, and a dropped one was never purged.

**Cause.** Three parts of the review skipped every anonymous class, since the digest of its code was taken to stand for it.
That digest covers only what the class itself declares.

**Fix.** `DeployChanges`, `FieldRetirement` and `Reversibility` now treat an anonymous class like any other. The digest only decides
whether the class with that number is still the same one; if it is not, the deploy is refused as before.
Putting the inherited fields in the digest would have been shorter, but would refuse every added or renamed field of a superclass.

**Test.** `InheritedFieldsTest` renames, adds and drops a field above a named, a local and two anonymous subclasses. The six anonymous cases failed before.

**Cost.** None at run time, and no format changes. Removing such a field now needs `--drop Customer.1.cents`, as the refusal says.
