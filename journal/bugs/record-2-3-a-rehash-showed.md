# After any deploy, a call aborted, or a read that writes succeeded

**Found by** an independent test of the core under recorded load, `record-2` and `record-3`.

**How it showed.** After an edit to a greeting, a call that looked up 1,000 prices through a getter aborted for 64 MB that it never allocated. A `readOnly` workflow that removes from a set answered `true` twice.

**Cause.** After a deploy, a stored map's first search hashes its keys again. The request paid for that, once for each copy.
And the rehash saved the whole table in a journal entry that the guard of reads ignores, so later changes needed no entry of their own.

**Fix.** What each key's `hashCode` costs is refunded as it returns, so one that never ends still aborts. The rehash journals only the old hashes, and holds the map weakly. Otherwise those 1,000 copies would stay in memory with nothing charged.
Rehashing the original before it is copied was rejected, since it would run the application's code inside the encoder.

**Tests.** `RehashTest`, of which two failed before, and two of `test_deploys.py`.

**Cost.** Until a look-up inside the owner commits, each copy is still hashed again, and no limit counts that time. It was not measured. Jars from before 0.3.1 keep both faults, so that their logs replay.
