# "Still in progress" became a payment's final answer

**Found by** an independent test against outside systems, `outside-3`. `clients-9`, of the clients, shares a cause.

**How it showed.** With the manual's `--effect-answers Charge=402,409`, a worker was restarted during a charge. The card was charged, and the order kept the 409 of the second request.

**Cause.** A repeated delivery can overlap the first. A status such as 409 or 429 then describes only the repeat. A new generation also posted beside the same worker's open calls, and did not count them.

**Fix.** 408, 409, 423, 425, 429 and 5xx answer only the first request that ever had the key. That is known for an effect with no key of its own, sent in this generation, and not yet tried. A second post joins the worker's open call, and open calls count towards the bound.

| rejected | why |
| --- | --- |
| only change the example | flags that users have kept stay wrong |
| refuse those statuses at the start | an upgraded worker would not start, and some providers mean 409 as final |
| accept a 409 that lasts for an hour | a provider that crashed may keep a key locked for a day |

**Tests.** `ProvidersTest.aConflictAnswersOnlyTheFirstRequestWithItsKey`, `WebhookExchangesTest.anEffectWhoseCallIsOpenIsNotPostedBesideIt`.

**Cost.** An effect whose provider means such a status as final stays pending after a repeat, or if it has its own key, until an operator answers it.
