# A new field filled the heap

**Found by** an independent test of edits, `edits-4`.

**How it showed.** An entity held 300,000 small objects. A deploy gave their class a `long[365]`, and the next read ended the worker.

**Cause.** The review measured one initial value, but each stored object gets a copy as it is decoded.

**Fix.** If such a value takes over 256 bytes, the deploy counts those objects in each entity, with the old code. It is refused if one would grow by over 16 MB.
Searching for every new field was rejected, since a busy cluster can outrun a search, and the commonest edit would then be refused.

**Tests.** `LargeInitialValuesTest`, which failed before, and one of `test_deploys.py`.

**What is left.** A smaller growth can still take an entity past its limit. It can then be read, but not enlarged. The bound is the default of `valueBytes`, whatever that is set to.
A deploy that also removes a stored class decodes each entity with the new code first, which can still fill the heap of the worker that reviews it.

**Cost.** Such a deploy reads the whole state. The logged jar has a new resource.
