# A large worker that had gone was awaited for ever

**Found by** an independent test of workers whose heaps differ, `heaps-1`. No release had it.

**How it showed.** After `baton leave` on the one larger worker, a call over the limit on memory got only 503s.

**Cause.** [The log names the largest worker](core-5-a-kill-makes-a-good-call-abort.md), and only a smaller one of that name lowered the entry.

**Fix.** `--expect-workers` is the operator's word on whether a worker is missing. While one is, the entry stands. Otherwise the leader drops it (`LargestWorkerWait`):

- at once, if that worker hands its partitions over. This needs the flag to be above one, since otherwise each restart would look like a removal;
- after ten minutes of one generation in any other case, such as a crash and a smaller replacement.

**Tests.** Four in `LargeWorkerTest`. They replace an expected failure that left the cluster short of its expected workers, where the 503 is right.

**Cost.** A large worker that is beyond the expected number, and is restarted, or is down for ten minutes, no longer keeps a large call from its abort. The end of the wait takes one change of generation.
