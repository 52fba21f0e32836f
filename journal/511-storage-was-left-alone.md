# Storage was left alone

Storage takes about 16 of the 100 µs of a profiled sale at 200,000 a second, so it seemed the next target after the digests.

A profile of two workers at 40,000 a second, on five busy cores, gave these µs for a sale:

| part | µs | what could go |
| --- | --- | --- |
| applying a delta, on the owner and the standby | 5.5 | about 0.6, by not decoding the old value only to learn its length |
| the standby's decompression | 1.0 | nothing, unless deltas travel uncompressed |
| packing, of which Zstandard takes 1.6 | 2.6 | about 0.3, in the search for repeated names |
| reads on the engine's thread, in groups with their cache misses overlapped | 1.9 | nothing clear |
| the synced notes, and the stamps of snapshots | 1.4 | some, with rarer snapshots |

A sale writes four small entries twice, and each costs about 0.7 µs, where its cache misses need about 0.3. The local changes together would save about 1 µs, which is less than the benchmark's noise. None was built.

The larger gain is rarer snapshots, which an earlier experiment put at 5.5 to 7.6 µs. Each snapshot writes every section that was touched again, and has fixed costs on every worker.
But a failover replays all that follows the last one, so that must wait until the survivors keep their work.
