# A cache of `baton aot` crashed on an older processor

**Found by** an independent test against outside programs, `outside-2`.

**How it showed.** A worker died of an illegal instruction at its start, on an emulated processor without AVX.

**Cause.** JDK 25 before 25.0.5 stores adapters as machine code in the cache, and does not compare processors.

**Fix.** Every JVM that Baton starts has the caching of adapters and stubs turned off, so old caches are safe too.

**Tests.** `test_a_worker_starts_with_an_aot_cache_from_a_newer_processor` in `verification/known-issues`.

**Cost.** Those adapters are made at each start. It was not timed.
