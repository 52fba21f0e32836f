# A Kotlin `sequence` that reads entities was refused

**Found by** an independent test of applications, `apps-9`.

**How it showed.** B002 said that a static initialiser calls `Entity.find`, as soon as another workflow used `::class`.

**Cause.** Kotlin's `ClassReference` loops in its initialiser, and by types alone that loop may call any iterator.

**Fix.** A call that an initialiser reaches only through a dependency is judged by running the initialisers, which the compiler does anyway.

**Tests.** `LibrariesTest.anIteratorMayNeedARequestThoughALibrarysInitialiserLoops`.

**Cost.** Nothing.
