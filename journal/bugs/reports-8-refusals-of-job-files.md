# Refusals that missed their cause, and a request that was dropped

**Found by** an independent test of users' reports: `reports-8`, `reports-11` and `reports-13`.

**How it showed.** `baton each` with a limited token said only that IDs cannot be looked up. It refused `sep=;`, a quoted line break and `007` without naming them. `baton faults run` sent one of two requests on a line, and exited 0.

**Cause.** The job's refusal was the worker's, and the parser's reason was cut at its first colon. The reader of requests ignored all that it did not expect.

**Fix.** Each refusal names its cause. A line of requests must be one object, whose members all have their known names and types.

**Tests.** New cases of `JobFileTest` and `RequestLineTest`, and three tests in `verification/known-issues/test_commands.py`, which were expected failures.

**Cost.** Nothing.
