# A log of 0.3.0 with many adders did not replay

**Found by** an independent test of the fixes, `sweeps-6`. [Hashing an adder to zero](apps-8-hash-of-an-adder.md) caused it.

**How it showed.** A call of 0.3.0 put 20,000 `LongAdder`s in a set. After a kill, the new release replayed it as an abort, and stopped.

**Cause.** They all collided, and collisions are charged for. A table never shows its hashes, so the old result could be replayed after all.

**Fix.** Jars of earlier compilers hash an adder as they did. In new ones a table files it by identity, like any key without a hash of its own, and only the application sees zero.

**Tests.** Two cases of `HashesTest`.

**Cost.** An old jar that stores such a hash keeps its bug until it is deployed again.
