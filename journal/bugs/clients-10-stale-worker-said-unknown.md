# A worker that had missed a deploy denied a run

**Found by** an independent test of the clients, `clients-10`.

**How it showed.** A paused worker gave a final 404 for an acknowledged run, and rejected a new read in a batch.

**Cause.** Requests with no ID were judged by the worker's own code alone.

**Fix.** For runs, batches and `/v1/check`, "unknown" waits for a look-up in a batch, under the same code. Otherwise it is a 503.

**Tests.** `StaleAnswersTest.aWorkerThatCannotConfirmItsCodeDoesNotSayUnknown`.

**Cost.** One look-up for each such refusal.
