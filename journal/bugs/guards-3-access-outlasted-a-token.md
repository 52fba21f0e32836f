# A request that had begun outlasted its token

**Found by** independent tests of the guards, `guards-3`, and of the clients, `clients-15`.

**How it showed.** A slow upload deployed, and a wait gave a run's result, seconds after the token had been revoked.

**Cause.** Only a request's head and streamed responses were checked.

**Fix.** The token is checked again when the body has ended, and at each poll of a wait.

**Tests.** `StaleAnswersTest`, `OperatorRequestsTest.aWaitForARunEndsWithItsToken`.

**Cost.** A second comparison of the token for each HTTP request.
