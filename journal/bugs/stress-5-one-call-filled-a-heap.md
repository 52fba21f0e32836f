# One call filled a heap

**Found by** an independent test under load, `stress-5`.

**How it showed.** A call handed a text of 1 MB down 900 objects. Workers ran out of memory three times in 75 s, and it had no answer.

**Cause.** Each call, local or remote, makes its own copy of so long a text, and keeps it in a frame. Neither the limits nor the room for travellers and chases counted those copies.
This is from the code; no heap dump was taken.

**Fix.** A visit that leaves frames parked counts its message as allocated, for the scheduler only. A slow host's chase ends once that passes what a request may allocate.
Whatever else a request keeps is left to [the guard for the heap](../375-a-guard-for-the-heap.md), which aborts this call on a heap of 700 MB.
That guard also runs as an entity's new fields get their initial values (`edits-4`), and those now count towards the entity's size in memory.

**Tests.** Three of `test_load.py`: the text that is handed down, the call that keeps what no price counts, and the small field that is added.
The second also checks that a gigabyte of garbage aborts nothing. Its first form overwrote an array's element, which is no garbage, since the undo log keeps it. That ended a worker before the fix, and is now one of the cases that must abort.

**What is left.** Decoding outside a request, as for an export or a deploy's review, has no guard. Nor has a replay.
