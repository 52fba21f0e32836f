# A leader of 0.3.0 kept out the worker that a replay waited for

**Found by** an independent test of workers whose heaps differ, `heaps-5`.

**How it showed.** During an upgrade, the one large worker died just after a large call. Another was started, but nothing was served until the leader was restarted.

**Cause.** A new worker [stopped the replay](state-1-replay-of-a-large-workers-request.md), which its heap could not hold. A leader of 0.3.0 admits nobody until a replay has ended.

**Fix.** Under such a leader, that worker claims the next generation itself, with the same members and partitions. It then takes in each worker that applies.

**Test.** `LargeWorkerTest.aLeaderThatWouldNotAdmitItIsReplaced`.

**Cost.** One more change of generation, while nothing is served anyway. No format changes.
