# hostile-17: an orderly leave refused heavy requests

**How it showed.** For 20 s after `baton leave`, a call that allocates 20 MB got a 503.

**Cause.** Heavy requests wait while a worker that has gone may yet report a crash. Only the leader knew that this one had asked to leave.

**Fix.** The leader tells all members, which then await no report from that worker.

**Test.** `QuarantineTermsTest.anOrderlyLeaveHoldsNoHeavyRequestBack`.

**Cost.** One more kind of message between workers. If a request kills a worker that is leaving, it may kill one more before it is held back.
