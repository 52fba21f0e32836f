# A job passed over a new subclass, and two smaller finds at the edges

**Found by** an independent test of the clients and connectors, `edges-6`, `-7` and `-8`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `baton each` ended well, and had called no entity of a subclass that a deploy had just added | A worker that had missed the deploy described its own last code | `/v1/openapi.json` and `/v1/check` answer only after a look-up in a batch, and so does a route that denies a class. The first fix lacked that, and the job then failed at its list. `/v1/admin/application` stays the worker's own view, since the console needs it in an outage | `SignInTest.norDoesItDescribeItsCodeOrJudgeCallsByIt` |
| `baton feed` never got past a line that took ten seconds | Only whole lines counted as signs of life | Any byte does | `SlowFeedTest` |
| A 402 with a deflated body became an empty answer | The first byte of zlib is a letter, so the body passed for an error page | A compressed body has no text | `WebhookExchangesTest.aCompressedRefusalIsNoErrorPageThoughItBeginsWithALetter` |

**Cost.** Those two routes give a 503 while the cluster does not serve.
