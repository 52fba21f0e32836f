# Legal calls that are dear together

**To repeat it:** `benchmarks/large_entities.py PORT`, and `mvn -pl conformance -am test -Dtest=HostileBatchesTest`.

## The problem

We ran the hostile clients of [the earlier review](53-hostile-http-clients.md) against the deferring scheduler: Kestrel on three
workers with heaps of 1,228 MB, beside an innocent client that sends 50 checkouts a second. Other work kept the
host's 32 cores at a load of 60 to 130, where that client alone had a p99 of 60 to 320 ms. Each figure is one run.

| one batch of | at first | now |
| --- | --- | --- |
| 400 calls that each create 12 MB | a worker died | all commit; p99 321, 536 and 1,075 ms |
| 15 calls of 1 MB, that each look for 24,000 keys | p99 1.8 s, and later 4.0 s | 863 ms |
| the same with keys of one `hashCode` | 1.0 s, and later 2.0 s | 676 ms |
| 10,000 audits of 400 sections | 819 and 1,012 ms | 816 ms |
| 10,000 calls that each return 15 MB | one or two workers died | 618 ms; the batch is told to retry after 30 s |

Every other case passed from the start. Two of them no longer make a large reply, since keys are bounded, so we
added retries, look-ups and reads of a reply of 1 MB, and the last row. Those retries miss the aim of 1 s in two runs of three: p99 663, 1,460 and 1,253 ms. Their response has 69 MB, and we have not looked for the cause.

## The causes

**Rehearsals held memory that nobody counted.** The first row took three tries, since we guessed and did not look.

1. Too many waiting results paused only new rehearsals, while 256 that had begun went on. Now it pauses all. The worker still died.
2. A run ahead wrote to the real run's journal, which kept all that it had made. Now it has its own. The worker still died.
3. A rehearsal that had ended kept its decoded objects until its whole job had. Dropping them at once cured it.

**Some work had no clock.** Claiming, lending and logging keys, checking rehearsed results and copying stored replies all
lie outside the timed phases, and were bounded only by a share of the heap. One batch logged 15 MB. Now a piece takes
half a megabyte of calls that are over 16 KB (`LargeCalls`) and 2 MB of rehearsed results, and a ledger sends 8 MB of
stored replies. The first of each always goes in. Counting all calls would have been simpler, but would cut ordinary batches short.

**Hopping counted only a worker's own time.** One long loop in a small batch took all 128 hops, which was 400 to 700 ms of waiting on this
host. Hopping now also ends after twice `budgetMillis` by the clock. We made this change together with the last, so we do not know each one's share.
It [made `provenance` collapse](62-deferral.md#wrong-guesses) on separate machines, and now applies only while few requests are under way.
`SchedulerTest` has both halves of that rule: without the bound all of 300 chains were cut short, and without the clock it fails for 10.

**The store stepped by compressed bytes.** This time we took a heap dump. It had 658 MB of records from one step of 128 KB
of a base's scan, and 243 MB in the buffers of the base's packers. Compaction and the start of a worker had the same
flaw. A step now also ends at 4 MB in memory.

**A refused request stayed charged.** A test's innocent client once got a 503. By reading, a large request's bytes were added to the HTTP budget even when
they did not fit, and stayed until its connection's thread had answered. Meanwhile they filled the part that is kept for
small requests. We could not make the test fail again; `MemoryBudgetTest` has the cause.

## Large entities

Budgets looked at the clock only between visits, and within a visit nothing counted [the walks over whole entities](52-pricing-the-jdk.md#what-is-still-charged-too-little).
`benchmarks/large_entities.py` has entities of 400,000 small arrays. [One run each](results/known-bugs/large-entities.txt), on `baton dev`:

| one request that | others waited, before | now | it took itself |
| --- | --- | --- | --- |
| decodes 24 of them | 0.35 s | 0.16 s | 0.36 s, and now 0.68 s |
| gets an array from two of them in turn, 400 times | 21.4 s | 0.21 s | 21.4 s, and now 19.4 s |

We had blamed decoding, but the searches for arrays are far dearer, since they repeat. Our first try at the second row took 0.03 s, because a worker
knows its last eight arrays to be new.

A logged limit cannot count these bytes, since a replay has another cache. A clock in every call would have slowed all requests. So a visit adds up the bytes that it decodes,
searches or measures (`Walks`), and once they pass `budgetAllocatedBytes` it is struck and rehearsed, like any other long request. Its largest walk is free, or
one large entity could never get into the cache. A stale rehearsal that runs again in a huddle may walk `allocatedBytes`, and pays a turn for each byte.

Such a request still holds up the rehearsals behind it on its worker. It also runs in full on the engine's thread if a recovery replays it, or if it is overdue and asks for its position.

## Fingerprints

A record keeps 64 bits of its call, to tell a retry from a conflict. That hash could be inverted, so whoever took an ID first could
make its owner get his reply. SHA-256 needs no secret, but we expected about 100 ns and did not measure it. SipHash-2-4 takes 37 to 42 ns for
80 bytes, and its key is in every snapshot record. We first used the cluster's ID as the key. A restore gives a
cluster a new ID, so every old retry would have been a conflict there.
