# The digest of writes was computed in two ways

**Found by** an independent test of the engine, `engine-1`, `engine-2` and `engine-3`.

**How it showed.** A stored `subList` that went stale stopped every worker at the next failover. A `Random` that was put into a map and removed again stopped them with no fault at all. One text of 2 MB under 100,000 keys was not answered in 100 s.

**Cause.** Owners walked an entity, while hosts and replays [followed the undo log](../476-digests-from-the-undo-log.md). That log has no entry for a view that goes stale, and has values that the entity never stores. Both ways hashed a text once for each place.

**Fix.** [Everyone hashes the canonical form,](../590-one-digest-and-a-way-on.md) and the short cut is deleted. The walk of terms stays for the batches of a leader of 0.4.0, and hashes a long text once.

**Test.** `ProcessComparisonTest`, with the case `what-only-a-live-entity-shows`; `ContentHashTest.aTextThatManyEntriesShareIsHashedOnce`; `UnsteadyLogTest`.

**Cost.** Hosts are slower for cold entities, and plain writes to large, busy ones are no longer compared.
