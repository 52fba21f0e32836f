# A stored value and one kill stopped every worker

**Found by** an independent test of the core, `ledger-1`. [The digest of writes](../310-digests-of-writes.md) caused it.

**How it showed.** Calls added `HexFormat.of().parseHex("")` to a list. After a kill, the replay's digest differed on every worker, at every start.

**Cause.** The JDK returns one empty array for all such calls. It was stored twice as one object, or as two if the entity had been decoded between the calls. Likewise, Java's serialisation of an exception shows which of its equal strings are one object.

**Fix.** The canonical form gives an empty array no identity, and makes an exception's equal strings one. The JDK can share no other mutable object with its callers.

**Tests.** `WriteDigestTest.theDigestDoesNotShowWhatTheJdkHappensToShare`.

**Cost.** The digests of such values change. No release has written any.
