# The Java client could not take a large result, and a cut response became an answer

**Found by** an independent test of the connectors, `connectors-16` and `-14`.

**How it showed.** A result of 15 MB ended in `InDoubt`. A provider's response that broke off within its head became the effect's one answer.

**Cause.** Each is a library's reader. The JDK's line subscriber searches an unfinished line again for each kilobyte. Apache's parser takes the end of the stream for the end of the head.

**Fix.** `LineSplitter` splits bytes in one pass, for batches and watches, and a watch counts any byte as a sign of life. A stream that ends within a head is no response.

**Test.** `BatonClientTest.theLargestResultArrivesAsOneLine` and `WebhookExchangesTest.aResponseThatBreaksOffInItsHeadIsNone`.

**Cost.** None.
