# hostile-18: two kills put an honest request in quarantine for a minute

**How it showed.** Two `kill -9` found the same request of 1.3 s running. With every worker serving again, it was refused for 61 s.

**Cause.** A kill cannot be told from a crash, and every first term was a minute, whatever the evidence.

**Fix.** If both crashes show only that the request was running, its first term is 10 s. It is still convicted at the second crash. One that was heavy, ran in a full heap, stuck or made Baton throw at either crash has its term as before.

Two things keep a killer that leaves no such sign from gaining. Its next term is four minutes, as it was. And while a worker is missing, the short term lasts a minute, so the request cannot kill another before that one reports it.

**Test.** `QuarantineTermsTest` and `QuarantineTest`. Each had asserted the minute, which was the bug, and now asserts the 10 s as closely. Someone else has checked that.

**Cost.** Such a killer's third crash comes 50 s sooner.
