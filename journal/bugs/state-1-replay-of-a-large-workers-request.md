# state-1: the replay of a large worker's request killed the small ones

**Found by** an independent test of workers' state and recovery, `state-1`.

**How it showed.** Two workers of 512 MB and one of 4,096 MB. A request read 220 entities of 1 MB, and the large worker was killed before the next snapshot.
The others ran out of memory in turn, and again at each start.

**Cause.** A replay takes whatever one call needs, and runs on the largest worker that is left.

**Fix.** The replay adds up what the objects of its present call take (`CallFootprint`). If that is clearly more than its own budget would have allowed, and over 60% of its heap, it drops them, says so, and waits.
Such a generation cannot drain, so its leader hands over at once to one that includes any applicant. The large worker then replays the call.

| option | why not |
| --- | --- |
| Log the budget that each batch needed, and wait for a worker that has it | A heap is sixteen budgets, and nearly empty in a replay, so most such calls fit. The cluster would wait in vain. It would not help a log of 0.3.0 either |
| Acknowledge such a call only after a snapshot | Later requests read its writes, so all of those would have to wait too |
| Drop the entities that the call has left | Its frames and its undo log refer to them |

**Test.** `LargeWorkerTest.aReplayThatNoHeapHoldsWaitsForALargeWorker` failed without the check. Two more cases cover a small worker that returns first, and a call that fits the heap though not the budget.

**Cost.** Nothing is served until a large worker is back. A call that takes between 60% and all of a heap used to get through, and now waits too. One message has a new field, which 0.3.0 drops.

**Not covered.** What a call *allocates* is not counted, so [a limit that was lowered with the heaps](K47-leaders-limit-exceeds-a-heap.md) can still fill one.
