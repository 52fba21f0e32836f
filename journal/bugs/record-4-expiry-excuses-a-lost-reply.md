# record-4: the judge let a 410 excuse a lost reply

**How it showed.** In a history written by hand, a call commits, and a second later its retry gets a 410 with a horizon in the year 9999.
`baton faults check` passed it. With dated IDs, that would have hidden the loss of every stored reply.

**Cause.** The judge held a horizon only against requests that were first sent after it. `faults run` asks everything again last, so there were none.

**Fix.** Any 410 now fails, unless `--keep-replies-seconds` says that the cluster lets replies expire. Then each horizon must be at least that far behind the cluster's time,
which the judge reckons from the times in the replies and the client's own clock, to within a second.

**Test.** `CheckerTest.catchesAnExpiryWhereRepliesAreKeptForEver` and `catchesAnEarlyExpiryThatNoLaterReplyRefutes`.
