# A placeholder inside a header was sent as it stood

**Found by** an independent test of users' files and text, `reports-2`.

**How it showed.** `shop-{idempotencyKey}` was the same for every effect.

**Cause.** Only a whole value was replaced.

**Fix.** It is replaced anywhere in a value. Another spelling, or any other word in braces or angle brackets, is refused by its line.

**Tests.** `WebhookExchangesTest.theKeyIsFilledInWithinAHeader`, `EffectOptionsTest`.

**Cost.** Nothing.
