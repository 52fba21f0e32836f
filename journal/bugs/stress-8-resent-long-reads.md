# stress-8: long reads are lost while their clients resend them

**Found by** an independent stress test, `stress-8`. It was [known](recovery-5-abandoned-calls.md#long-reads).

**How it showed.** 150 clients each wanted one long read, and sent it again after a tenth of the time that all needed. Under 20 were answered in three times that time.

**Cause.** There were two.

- Nothing was dropped from a slow host's backlog, as in [stress-2](stress-2-backlog-of-long-calls.md).
- Over HTTP/1.1, a worker never learnt that a client had gone. An ordinary close looks like a half-close, after which the server keeps the connection, so that it can still respond.
  The calls counted as awaited until their time limit. So the admission queue did not drop them either, unless the connection was reset.

With only the first mended, the simulator answered every client, and real processes 34 of 150. That is probably also why the earlier attempt failed.

**Fix.** [Heavy requests wait at their origins](../341-heavy-requests-wait-at-their-origins.md). And the end of a client's input marks its calls as abandoned. They still run and get their responses unless they have to queue.

That answered 147 clients in one run, and only 99 in the next, since most runs still ended after their clients had gone. Two more changes were needed.
Newcomers get every turn while clients are giving up, with which 346 runs answered all 150. And a result no longer waits on its slow host for the next run, with which 219 did.

**Tests.** `LongRequestsTest.abandonedReadsDoNotCrowdOutTheirRetries` was an expected failure. Its clients now also tell the origin when they have given up.
`HttpConnectionTest.theCallsOfAClientThatClosesItsSocketAreNoLongerAwaited` covers the second cause.
`LongRequestsTest.fewRunsAreWastedOnClientsThatAreAboutToGiveUp` and `HostLaneTest.aLongRequestsResultDoesNotWaitForTheNextRun` cover the two further changes.

**Cost.** A client that closes only its sending half, and goes on reading, gets a 503 for calls that have queued for a second, or 200 ms for a long read.
