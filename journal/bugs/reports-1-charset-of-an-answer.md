# An answer in Latin-1 committed with U+FFFD

**Found by** an independent test of users' files and text, `reports-1`.

**How it showed.** `Zoë Müller` was stored with two replacement characters.

**Cause.** Every body was decoded as UTF-8, leniently.

**Fix.** `ResponseText` decodes strictly by the declared charset. An unknown name counts as none, which means UTF-8. Malformed bytes and a compressed body fail the delivery and name the cause, unless the effect expects nothing, or the body is an error page that no answer reads. Requests say `Accept-Encoding: identity`.

**Tests.** `WebhookExchangesTest`, `ProvidersTest.anIllegibleBodyFailsOnlyAnEffectThatNeedsIt`.

**Cost.** Nothing.
