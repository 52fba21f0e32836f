# An answer was refused for letters that it does not keep

**Found by** an independent test of the connectors, `shops-8`. 0.3.0 does not have it.

**How it showed.** An effect was delivered again for ever. Its response had a Latin-1 letter in a field that the answer drops, or was the page `402 Paiement refusé`.

**Cause.** [The strict decoding](reports-1-charset-of-an-answer.md) failed the whole body, and knew no error page that begins with a digit.

**Fix.** A JSON object with legible names is read, and fails only if U+FFFD is left in the answer. A page may begin with a digit.

**Tests.** `ProvidersTest.illegibleLettersThatTheAnswerDropsDoNotMatter` failed before. `WebhookExchangesTest` has the names.

**Not changed.** UTF-8 that is labelled ISO-8859-1 is read by its label, so the script's third case still differs from 0.3.0. To do otherwise would be a guess. The changelog has the step.
