# data-2, data-3, data-4, record-2: a stored name came to mean something else

**How it showed.** Editing a constant price list changed every past order (data-2). A value moved to another field, constant or class (data-3). Stored lambdas, or their captured values, changed places (data-4),
and so did two comparators in a constant list (record-2). Each deploy was accepted.

**Cause.** Constants, fields and lambdas are stored by name, and the review took it that a name means the same in both versions.

**Fix.** `ConstantChanges` compares the contents of every stored constant, through composed functions too. The compiler records the code of each lambda and anonymous class (`BodyDigests`), and a stored one must keep it.
The methods that it calls are only named, so they may be edited or renamed. Each stored name must still lead to the same class, constant or field. A name in `@Renamed` that has two owners is a compile error.

**Test.** `StoredValuesTest` and `RandomDeploysTest`. One case of `UpgradeTest` expected a refusal for a lambda that was added after a stored one, which is harmless. It now adds it before.

**Cost.** A stored constant or lambda can never be edited: add another. Jars have a new entry, `stored-code`. Those of 0.2.0 lack it, so the first deploy over one compares the compiled code of its stored lambdas (`CodeOutline`).
That does not follow renames. It tells local variables apart by the table that `javac -g` writes, as Baton and Maven do by default. The size of a constant `Gatherer`'s window is found by running it.
If it refuses a harmless edit, deploy the unchanged source first.
The fields of a stored enum constant count as its contents, and so do the numbers from which one of the JDK's functions was made.

**Variants.** These were still accepted, and each has a row in `StoredValuesTest`: another case in a stored lambda's switch over an enum, whose instruction holds only numbers (`EnumSwitch` now reads the names);
another message or cause in a constant exception; other text in a constant `StringBuilder`; and an inner class that begins to use its enclosing object, which javac had left out of the stored ones.
So was any edit to a stored Kotlin lambda, whose body is not marked as synthetic, and was taken for a method that the lambda calls.
So was an edit to a property of a stored Kotlin `object`, which lies in a static field.

**Harmless deploys that were refused.** A lambda is stored under a name that begins with its host's, so a host with `@Renamed` lost its lambdas. They now inherit its old names (`InheritOldNames`), and a renamed comparator keeps its order.
And the first deploy over 0.2.0 took some of the compiler's new charges, such as those of `String.format`, for an edit. The tests are `theHostOfAStoredLambdaMayBeRenamed` and `CodeOutlineTest`.
A method has no `@Renamed`, so one that makes a stored lambda must keep its name.

**Bugs of the outline.** It listed a method's branches but not where they lead. So over 0.2.0's jar it missed a statement that moved into an `if` or a `try`, `break` for `continue`, and cases that changed places. It also missed another
caught class, another cast, an early `return`, and a static member of the same name in another class. It now has all of these (`Jumps`). And it differed for unchanged code with `==` on a new string, or with some caches,
which in a stored lambda blocked every deploy. Both compilers now give one outline for each of 8,291 methods of the corpus, the examples and a Kotlin application. The test is `CodeOutlineTest`, on a jar that 0.2.0 compiled.

**Still open** over 0.2.0's jar of classes that were built without `-g`: two local variables may change places unseen. We tried comparing every slot. The compiler's own temporaries then made 43 of 3,038 unchanged methods
of the corpus look edited, and a cluster that had stored such a lambda could never deploy again. With the table, one of them differed, in a way that is now allowed for.

**Two names for one object.** With `DEFAULT = OPEN`, the object is stored under one of the two names. If a deploy made it `DEFAULT = SHUT`, and the two had the same contents, a stored `OPEN` became `SHUT`.
That is now refused, unless the name that moved is not the stored one. Base64's coders and `ZoneRules`, whose text does not show their contents, were always taken to be alike. `StoredValuesTest` has cases of both.
