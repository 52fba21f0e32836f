# values-6: a read could not loop over a synchronized map

**How it showed.** `for (int count : stock.values())` aborted a read-only workflow, which was said to have changed an entity.

**Cause.** The map keeps its views in fields, and the guard of reads counted the write to one as a change.

**Fix.** The compiler marks the write to a cache, and the journal makes its entry invisible to the guard. It is still undone with the rest of the read.
For a library this covers every private field that is filled in that way, transient or not, as Kotlin's `buildMap` needs. `Testkit.plain` gives the same reply.
`Testkit.compiled` now runs a read as a worker does, with no ID, and undoes it, so the two also keep the same state.

**Test.** `values/caches` in the construct suite, and `LibrariesTest`.
