# Stored lambdas changed places

**Found by** an independent test of edits to stored classes, `edits-7`. After `{ taxed(it, ::staff) }` was added before two like it, gold accounts paid the staff's price.

**Cause.** A digest left out every numbered synthetic class, taking it for javac's table of switches. Kotlin's function references are such classes.

**Fix.** Only a class with no code but a static initialiser is left out. The matrix found the same swap through local functions of one name, which Kotlin numbers, so those are digested by their code.

**Test.** The cells `lambdas with ...` of `KotlinEditsTest`.

**Cost.** Such a lambda has another digest than in a jar of 0.3.0. The first deploy, of the same class files, does not compare them. With `--edited` it counts as changed. No format changes.
