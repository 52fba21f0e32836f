# A billion objects

## The questions

One host has no room for a billion objects beside three copies of their log, and its one disk would serve every worker. Sixteen machines must answer these:

1. What do they sell at that size, with the state cached, and with a quarter of it in memory?
2. How long do a lost disk, a restart, a backup and a restore take?
3. Do layers and the store's blind writes pass the audit there?

## The run

One run of 0b0a3226, with no bucket. Sixteen workers and three log nodes had four cores each. One worker lost up to 48% of its time, and rested. The others lost 0 to 21%.

```sh
BATON_JAVA_OPTS=-Xmx1000m bin/baton worker ...
bin/baton bench --urls ... --bulk 100 --scale 7.2 --in-flight 100000 --warmup 35 --rate 213000,50000,100000,213000,100000 --seconds 30,50,30,60,100     # seed 85643984517756
```

That is 1,008 million buyers and wallets, which took 654 s to load. Each worker then had 3.3 GB of records and 2.85 GB of index.
From the second stage on, a file in memory left it 1.29 GB for the process and 0.38 GB of cache. **So the state was 3.7 times its memory, and not four.**

| the state | offered | sold a second | p50 and p99, ms | what bounded it |
| --- | --- | --- | --- | --- |
| cached, in the warm-up's last four spans of 5 s | 213,000 | | p99s of 228, 173, 201 and 66 | |
| cached | 213,000 | 194,163 | 1,303 and 2,523 | The hot host's collector paused it for 23% of the time, with a backlog in that small heap |
| 27% in memory | 100,000 | 93,941 | 85 and 289 | |
| 27% in memory | 213,000 | 114,192 | overloaded | Reads |

At 94,000 each worker read 25,000 pages and 140 MB a second, which is 4.2 pages a sale: the index and the record of a buyer and of a wallet. The kernel took 30 to 43% of its time, and a sale 234 µs.
**The target of 200,000 at a p99 of 250 ms is missed by half.** It would take an index that stays in memory, which halves the reads, or twice the cores. The audit passed.

| | took |
| --- | --- |
| a lost disk, at 94,000 a second | 1.0 s until the first answer, and the worst second's p99 was 4.7 s. Seven minutes later its replacement held about a quarter of its share, to judge by the time that its store took to open |
| a restart of all workers, with nothing cached | 43 s, of which opening the stores took 28 to 41. The noisy one took 54 for that, and was not ready within 175 s |
| a backup | **Not finished.** It copied 1.95 GB in 239 s, of a log of 15 GB, so it would take about half an hour |
| a restore | not run |

The backup is not bound by its limit of 1,000 MB/s, or by its processor. It fetches one part of a delta at a time, and five of six samples found it waiting for Kafka. Reading several at once is the next step, and would mend the same slowness with a bucket.
No base or layer was written, since nearly every change was a new key. So this run says nothing of layers.
