# hostile-13: the message of an abort had no limit

**How it showed.** A request threw an exception whose message had 40 million control characters, and its worker ran out of memory.

**Cause.** Results were written under the limit on one value, and errors were not. JSON takes six bytes for a control character.

**Fix.** An error is written under the same limit, whether it ends the request or is part of a result. Past it, the request aborts with `baton.LimitExceeded`.

**Test.** `ReplyLimitsTest.theMessageOfAnAbortHasTheLimitOfAResult`.
