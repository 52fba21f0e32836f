# The `Retry-After` of a 202 was ignored

**Found by** an independent test of the fixes, `sweeps-2`.

**How it showed.** A provider said 202 with no body, and asked for 30 s. The effect came four more times in 13 s.

**Cause.** The wait was dropped if the status counted as an answer, even when the body did not fit or `onAnswer` aborted.

**Fix.** Those failures keep the wait like any other.

**Tests.** `test_retry_after_counts_in_a_response_that_does_not_fit` in `verification/known-issues`.

**Cost.** Nothing.
