# operations-3: a batch ran, and was told that it never had

**How it showed.** After a deploy, a large batch with one reused ID got a 413, although its other calls had committed.

**Cause.** The whole batch was read again for each older version, and charged again. The refusal for want of memory became the answer.

**Fix.** Only the doubtful entries are read again. If even they do not fit, they alone are left in doubt. And once a request has handed over a call,
`HttpExchange` turns any refusal of the whole into a 503.

**Test.** `OldCallsTest`.

**A retry at a smaller worker** could still get a 413 for calls that a larger one had run. A request that only this worker's heap cannot hold now gets a 503 that asks for smaller batches
under the same IDs. The test is `HttpConnectionTest.aBatchThatALargerWorkerMayHaveRunIsNotRejected`.
