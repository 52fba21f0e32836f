# Open: a post of calls that each allocate much can cost a failover

**How it showed.** One post of 400 calls of Kestrel's `Setup.event(id, 3000000)`, each of which makes an array of 12 MB, went to a new worker with a heap of 1.2 GB on a busy host.
In four runs of four the others took that worker for silent and went on without it. So they did in one run of two with 0.2.0. No worker died, and another client waited 2.1 s at most.

**Cause.** One collection of the young generation took 1.1 to 1.8 s. It promoted about 550 MB, of which the next full collection freed all but a few.
We guess that dead objects in the old generation still pointed to the arrays. The time goes into touching new pages, as in [another workload](recovery-2-long-replay-is-silent.md):
the collector's log shows 4.4 s, all of it in the kernel. 0.2.0 paused at the same collection, for 2.2 s, and was replaced too. Its later collections of that size took under 0.1 s.

One call that stored 120 MB in 300 entities also cost its worker's place, once, with six nodes on three cores. We did not look at that worker's collector.

**Fix.** None was tried. The others cannot tell such a pause from a crash, so only a longer `silenceMillis` avoids the failover, and that delays every real one.

**Test.** `EvictionTest.knownIssueALongCollectionCostsAFailover` shows what a simulated pause of that length costs. That the allocations cause the pause needs a real collector's timing, and has no test.
