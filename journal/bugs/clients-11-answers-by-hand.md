# A committed answer was called refused, and an empty optional was no answer

**Found by** an independent test of the clients, `clients-11` and `clients-14`.

**How it showed.** After a broken connection `baton answer` said that the effect was not pending. `null` never answered an `Effect<Optional<String>>`.

**Cause.** Each try had a new ID. Only `Void` took `null`.

**Fix.** The route derives the answer's ID from the `Idempotency-Key` and the answer, and looks it up if the effect is gone. The command dates its key by the log's time, as `baton cancel` now does. An optional takes `null`.

**Tests.** `OperatorRequestsTest.anEmptyOptionalIsAnAnswerAndItsRetryGetsTheFirstReply`.

**Cost.** Nothing.
