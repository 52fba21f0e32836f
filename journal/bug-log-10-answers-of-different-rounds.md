# Open: a starting log node trusts an answer from a peer that has since gone

This may be the rest of log-10. It was found by reading, and no loss was seen.

**How it shows.** A starting node asks its peers again and again until it has heard each. One may answer, stop, and come back on an old disk before the last is heard. The starting node then judges by a disk that is no longer there.

**Cause.** `Peers.hearAll` keeps each peer's latest answer, from whichever round.

**Fix.** None was tried. Requiring all answers in one round would narrow the window, and make a start wait for a peer that keeps failing.

Of five nodes, an old disk may also vote twice in one epoch, if a candidate's request is delayed across that node's whole restart. That has no test.

**Test.** `AdmissionTest.knownIssueAPeerThatHasGoneSinceItAnsweredCountsAsHeard` shows the stale answer being used, and not a loss.
