# A command waited for ever, or gave up at once, on a broken connection

**Found by** an independent test against outside systems, `outside-6` and `outside-7`.

**How it showed.** `--timeout` did not end the wait for a body. A close during a TLS handshake ended `baton feed`.

**Cause.** The JDK's timeout ends with the headers, and it reports such a close as an `SSLException`.

**Fix.** `AdminClient` bounds the whole exchange, and tries again after a close. Trying again after every failure but a certificate's was rejected, since a wrong scheme would then take two minutes to show.

**Tests.** `AdminClientTest`.

**Cost.** Nothing.
