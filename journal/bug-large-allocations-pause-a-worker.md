# Open: a post of calls that each allocate much can cost a failover

**How it showed.** One post of 400 calls of Kestrel's `Setup.event(id, 3000000)`, each of which makes an array of 12 MB, went to a new worker with a heap of 1.2 GB on a busy host.
In four runs of four the others took that worker for silent and went on without it. So they did in one run of two with 0.2.0. No worker died, and another client waited 2.1 s at most.

**Cause.** One collection of the young generation took 1.1 to 1.8 s. It promoted about 550 MB, of which the next full collection freed all but a few.
We guess that dead objects in the old generation still pointed to the arrays, and that the time went into touching new pages. Neither is confirmed.

**Fix.** None was tried. It has no test, since it needs a real collector's timing.
