# state-4: the input since the last snapshot filled every heap

**Found by** an independent test of workers' state and recovery, `state-4`.

**How it showed.** Two workers of 384 MB took calls of 24 kB while their disks stalled, or while `snapshotMillis` was five minutes. After a minute the leader ran out of memory.
So did the next, and every worker at every later start.

**Cause.** What no snapshot holds was bounded only at two million requests. A small batch goes inside its manifest, and the leader keeps those.
A worker that starts or claims read the whole control stream at once, and then decoded a copy.

**Fix.** Each member tells the leader its heap, and the tail may take an eighth of the smallest (`TailBudget`). A batch counts 320 bytes, the input inside its manifest, and a sixteenth of any other input.
At half of the bound a snapshot is due, and all input goes beside the manifests. At the bound no batch gets positions, so calls wait and then get a 503.

Pausing alone would have been simpler, but a large cluster of small workers can put a sixteenth of a heap into manifests during one slow snapshot. Moving the input aside gives it sixteen times as much.

`ControlLogState` now folds the stream one record at a time (`Log.visitFrom`), so a reader holds one tail, however late the log is trimmed. The feed, exports, backups and the drill read through it too.

**Test.** `TailBudgetTest` failed without the bound. `ControlLogTest.theStreamIsNeverHeldWhole` covers the reading.

**Cost.** While no snapshot commits, the cluster stops sooner: with heaps of 614 MB, after about 250,000 batches or 650 MB of input.
One message has a new field, which 0.3.0 drops. The heap of a worker of 0.3.0 does not count, and a tail that 0.3.0 left still needs about the heap that its leader had.
