# A deposed leader went on granting calls

**Found by** an independent test of many workers, `fleet-6`.

**How it showed.** Two workers were cut off from the third and from the log. The third took over, and the provider got 80 calls a second where 40 were allowed.

**Cause.** The old leader granted permits until `logTimeoutMillis`, but an outsider claims once its probe has gone unanswered for 2 s.

**Fix.** Permits are a lease. A leader grants none unless a read or append within that time, plus twice its own duration, showed neither a claim nor an unanswered probe. Without that allowance, a log that takes a second would stop all permits.

**Tests.** `test_a_deposed_generation_does_not_add_to_the_rate` in `verification/known-issues`.

**Cost.** A class with a rate or a bound pauses while the log is silent for over 2 s, and for 1.2 s after. Its answers could not commit meanwhile.
