# Legal calls that are dear together

## The problem

We ran the hostile clients of [the earlier review](hostile-http-clients.md) against the deferring scheduler: Kestrel on three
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
It [made `provenance` collapse](deferral.md#wrong-guesses) on separate machines, and now applies only while few requests are under way.

**The store stepped by compressed bytes.** This time we took a heap dump. It had 658 MB of records from one step of 128 KB
of a base's scan, and 243 MB in the buffers of the base's packers. Compaction and the start of a worker had the same
flaw. A step now also ends at 4 MB in memory.

**A refused request stayed charged.** A test's innocent client once got a 503. By reading, a large request's bytes were added to the HTTP budget even when
they did not fit, and stayed until its connection's thread had answered. Meanwhile they filled the part that is kept for
small requests. We could not make the test fail again; `MemoryBudgetTest` has the cause.

## Fingerprints

A record keeps 64 bits of its call, to tell a retry from a conflict. That hash could be inverted, so whoever took an ID first could
make its owner get his reply. SHA-256 needs no secret, but we expected about 100 ns and did not measure it. SipHash-2-4 takes 37 to 42 ns for
80 bytes, and its key is in every snapshot record. We first used the cluster's ID as the key. A restore gives a
cluster a new ID, so every old retry would have been a conflict there.
