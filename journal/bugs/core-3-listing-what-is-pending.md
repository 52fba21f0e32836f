# `baton pending --limit 1000` ended a worker

**Found by** an independent test of the core, `core-3`.

**How it showed.** A thousand entities each had a thousand pending effects. The command ended a worker of 512 MB with an `OutOfMemoryError`, and stopped a larger one for 1.2 s. It asks all workers at once.

**Cause.** A worker took up to the limit from each of that many senders, which is a million items, and only then sorted them. It did so in one turn of the engine's thread.

**Fix.** `OverdueSearch` keeps only the oldest, takes senders by age, and stops at one that is younger than a full list. It decodes about 8,000 effects in a tick. A search may now outlast the two seconds after which a worker counts as silent, so the asker first asks for one item, and gives those that answer a minute.

**Test.** `OverdueSearchTest`. The class is new, so the failure was seen only with the script.

**Cost.** One more round trip. If the senders' effects alternate in time, a million take about three seconds. A worker that fails between the two questions is called silent only after the minute. No format changes.
