# A change of generation forgot `Retry-After`

**Found by** an independent check of the promises, `check-5`.

**How it showed.** A provider asked for 3 s, and after a deploy or a lost worker the effect came again within 1.4 s.

**Cause.** The wait was only in one generation's memory. It was also dropped if the response came after that generation, or had a status that the operator lists as an answer.

**Fix.** Each process keeps the waits that receivers have asked for (`AskedWaits`), and its owner tells every member of each. The first two members of a generation tell all that they know before it serves.
Storing the wait with the effect was rejected. Each 429 would then be a transaction on the sender, and a line in the feed, just when the provider is overloaded. So a stop of all workers still forgets them.

**Tests.** `EffectDeliveriesTest.theNextGenerationWaitsAsLongAsTheLastWasAskedTo`, and `test_retry_after_outlasts_a_deploy` in `verification/known-issues`.

**Cost.** One broadcast for each turn that has such a response, and at most 32,768 entries in each worker. `Message.EffectWaits` needs cluster version 16; below it a wait holds only on its own worker.
