# A large call never got over a slow link to the log

**Found by** an independent test of the latest fixes, `recheck-3`.

**How it showed.** The only worker could send 3 Mbit/s to the log. A call of 600 KB got nothing but 503s for 100 s.

**Cause,** by reading. An append is given up after half a second, and sent again. Each closed connection went on sending its copy, so the copies shared the link.

**Fix.** A closed connection [now drops what it holds](desk-2-late-appends-after-a-purge.md). That alone did not help: appends got more time only once the stream grew between two failures, and it no longer grows.
So they also get it at the third failure in a row while the log tells its end (`Patience`). The first call then took 20 s, and the next three 2 s each.

**Test.** `AbandonedAppendsTest`.

**Cost.** For 20 s after three such failures, an append waits up to 5 s for a log node that freezes.
