# Requests that wait for a frozen worker kept out all others

**Found by** `benchmarks/storm.py`, in [the measurements of 0.3.0](../results/speed/one-host-0.3.0.txt).

**How it showed.** The script freezes one worker of three, which long timeouts keep in the cluster, and sends 2.4 million calls. The others admitted some tens a second.
So it never had the 1.5 million continuations in flight at which it kills that worker.

**Cause.** An origin's window is at most what ran in about the last second. Requests that needed the frozen worker stayed in it, so fewer ran, and it shrank to its least size.

**Fix.** An origin notices that no traveller which set out at some shard has been heard of for a second, while others have (`StalledShards`). Meanwhile only the requests of the last 200 ms count against its window.
The bounds on memory hold as before, and all requests count again once that shard answers.

We did not simply let old requests leave the window. Those that queue at an overloaded host are old too, and the window is there to keep them few.

**Tests.** `FrozenWorkerTest`. Without the fix, no call of the last five seconds was answered during the freeze.
`benchmarks/storm.py`, unchanged and on four crowded cores, killed the worker with 1,688,582 continuations in flight. No reply was wrong, and no depot's books.

**Cost.** During such a stall, origins take on as many requests as their memory allows. Those can no longer be refused early, and wait for the thaw or the failover. No format changes.
