# core-4: a key with the time or a counter collapses a hot object

**Found by** an independent test of the core scheduler, `core-4`. The collapse of long chains, which has the same cause, was [known](../291-aiming-crashes.md#tests-for-the-known-issues).

**How it showed.** Each call counted at one till, and made a receipt. Named after the request's ID, over 6,000 were sold a second. With the time in the key it was under 150, and with the till's number about 280.

**Cause.** The key had changed again by each next try. So every request was struck 18 times, became overdue, and then barred the till for a round trip of its own.

**Fix.** Such requests run in [a cohort](../340-cohorts.md), which keeps its positions while it fetches for all of them. That page has the options, and what failed.

**Tests.** `ChangingKeysTest` runs nine kinds of key beside a control, on whole simulated workers. Eight of its twelve cases fail without the fix.
`SlowLoansTest.longChainsThroughAHotObjectDoNotWaitForEachOthersRoundTrips` was an expected failure, and has the same load, seeds and limits.
`bin/baton simulate schedule --receipts` compares such requests with the serial run, through crashes.

**Cost.** A host's other requests wait while a cohort fetches, for 500 ms and half of the time at most. The mixes are [timed there](../340-cohorts.md#results). No format changes.
