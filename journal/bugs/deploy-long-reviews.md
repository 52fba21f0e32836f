# A deploy with a long review could never pass

**How it showed.** A deploy that had to search a large state, or to compare thousands of earlier versions, was given up after a minute, at every try.
Over HTTP the limit was in fact 30 s. The route then answered 503, the command asked again, and the worker refused that as "another deploy", while the first went on and took effect.

**Cause.** Three timeouts measured the whole deploy, and not whether it was getting anywhere: the worker's, the route's and the command's.

**Fix.** The minute runs only while a deploy waits for the log or for the switch, and starts again with each piece of progress. `Reviewer` keeps its place, so a failure of the log costs one step,
and a review that is repeated searches only the later deltas. After a search of over 10 s it is repeated for what was written meanwhile, while the rounds get shorter, so that the leader has little left.
The route waits for the verdict, and the command waits while its worker answers `/healthz`. The same deploy, asked for again, gets the result of the one under way.

**Test.** `StateSearchTest`, `HttpConnectionTest.aLongDeployIsAnsweredWhenItEnds` and `AdminClientTest`.

**Cost.** Each round of catching up logs the jar once more. Deploys still get slower with each earlier version.

**A search does not keep the log from being trimmed.** One that met two new bases, which a single purge writes, asked for trimmed records for a minute and was given up. It now begins again at the latest snapshot
(`StateSearchTest.aSearchBeginsAgainIfTheLogIsTrimmedPastIt`). The third time, the deploy is refused and names `keepFeedSeconds`, so that no review goes on for ever.
A repeated search may go on from before its snapshot's base, so at first one new base could still hold it up for the minute (`soDoesOneThatWentOnFromBeforeTheBaseOfItsSnapshot`).
