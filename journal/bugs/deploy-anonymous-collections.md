# No deploy could pass over an anonymous collection that 0.2.0 had stored

**How it showed.** An entity held `new LinkedHashMap<>() { removeEldestEntry... }`, or `new ArrayList<>() {{ add(1); }}`. After the upgrade even the unchanged source was refused: "The anonymous class is stored, and is known only by its code".

**Cause.** The compiler now gives every collection a `toString` that is charged for. A jar of 0.2.0 has no digests, so `CodeOutline` compared the compiled classes, and took that method for an edit.

**Fix.** The outline leaves out a method that only stands for the inherited `toString` or `hashCode`.

**Test.** `CodeOutlineTest.soAreAnonymousCollectionsToWhichTheCompilerNowAddsAMethod`, over a jar that 0.2.0 compiled.
