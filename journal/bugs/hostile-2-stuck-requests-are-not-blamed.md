# hostile-2, hostile-5: the quarantine never learns of a request that sticks, or of a read that fills a heap

**How it showed.** One call spent minutes in a method of the JDK. Its worker was dismissed after `stuckMillis`, and the retry took the next one. A read that
filled heaps killed workers without end. Neither was ever put in quarantine.

**Cause.** Only a process that started again reported what it had been running, and a stuck one lives on. A read counted only if the meter had
called it heavy. A client's call got the same immunity under the ID `read-Class.method`.

**Fix.** Prices and estimates will always miss something, so `VisitWatch` looks at what really happens, and notes it in the crash markers.

- A visit that has used 30 s of processor time on the worker's own thread, or 60 s on a rehearsal's, is stuck. The worker's pongs say so. A peer that then enters a generation
  without that worker reports the request, before any batch runs. One report is enough, since nothing is stuck by chance.
- After 60 s the process ends, since nothing else frees the thread. Its next start reports the request too, which covers a worker that has no peers.
- While the old generation is nearly full after a collection, a crash counts against a read as it does against a call.
- A visit whose thread has allocated an eighth of the heap, while the old generation has grown as much or is full, is heavy, whatever it was charged. Before, such a call under ever new IDs was never stopped.
- Clients' IDs that look like the quarantine's own names are escaped.

**Test.** `VisitWatchTest`, `CrashReportsTest` and `QuarantineTest`.

**Cost.** A stuck request still stops the cluster once for `stuckMillis`, and again after each term. It costs a worker each time, which a supervisor must start again.
