# A proxy could cache a look-up, or hold back the feed

**Found by** an independent test against outside systems, `outside-10` and `outside-11`.

**How it showed.** Behind nginx a committed request stayed a 404, and `baton feed` printed nothing.

**Cause.** Only watches sent the headers that forbid that.

**Fix.** `Response` adds them to every response and every stream.

**Tests.** `StaleAnswersTest`.

**Cost.** One header more.
