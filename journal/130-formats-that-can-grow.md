# Formats that can grow

**To repeat it:** `mvn -pl tools/cli -am test -Dtest='ProtoCodecTest,ClusterVersionTest,ControlLogTest,Format14Test,TagsTest,CompatibilityTest'`.

## The problem

Format 14 wrote a record's fields in order, refused extra bytes, and told the members of a sealed interface apart by a hash of their class names. The log and the
hello between workers demanded equal versions. So no record could gain a field. It showed in 0.2.1, which hid the time of a restore in the difference of two IDs,
kept objections as sentences in a spare stream, and held back its new kinds of entry until it had run a request.

## How to write the fields

| option | for | against |
| --- | --- | --- |
| `.proto` files and generated classes | The usual way. Unknown fields are kept | About 80 records have methods and invariants, and are taken apart by patterns. Each would need a converter both ways, which loses the unknown fields again. The build needs `protoc` |
| JSON or CBOR by Jackson | Already a dependency of the server | Names become the format, and the engine has no Jackson |
| **Protocol Buffers' wire format, with the Java record as the schema** | One declaration, with a `@Tag` on each part. The library reads, writes and skips fields | About 500 lines of our own map records to fields. There is no `.proto` for other languages |

We built only the third. `TagsTest` pins every number and type in one file, which also serves as the schema to read.

## An older leader that carries a newer record forward

A leader logs the roster, the quarantine, the timeline and an unfinished base again with each snapshot, and builds each snapshot from the last. Workers pass broadcasts down a tree.
An older worker would drop whatever it had skipped.

Keeping unknown fields does not cure that. A field that the older leader copies without understanding it is wrong as soon as a field that it depends on changes: think of a checksum, or a count.
So we follow Kafka's `metadata.version`, and have two kinds of new field:

- **One that matters** names the cluster version that it came with. The codec puts the highest such version among the fields that are present into the record's first byte.
  A reader that is too old refuses the record, and `ControlLogWriter` stops rather than log one before the cluster's version has risen. Nobody older than that version is a member.
- **A hint** names none. An older worker skips it, and drops it when it writes the record again. Its reader must cope with that.

Disks and messages have only the reader's check. Their writers must look at the roster's version themselves.

## When the version rises

It is a field of the roster, so it changes only between generations, and reaches every member before any work.

- *As soon as all members support it* was the first rule. But a worker that is down for a moment is no member, and could not come back. So it waits for `--expect-workers`.
- It also waits until nothing is left to replay. A replay by a new build may differ, and the remedy is to start the old one. If the first roster cannot raise the version, the leader plans a second just for that.

There is no operator's switch to hold it back, and no second version exists yet. So the rise is tested on rosters and plans, and has not run on real workers.

## Format 14

Reading old bytes through today's classes would tie each class to its old order for ever. `Format14` is a table of the old layouts, which turns old bytes into the new
wire form. The ordinary reader does the rest, so a class may gain, lose or rename fields.

Only control records had a version. Indexes, the records on a worker's disk and those of backups had none, and one backup's folder may hold both forms. New ones begin with `80 00`,
which is zero as an overlong varint, and which no old record can begin with.

The kept logs and backups hold no quarantine, no unfinished base and no disk. So the codec of 0.2.1 wrote one record of every kind, with a different value in each field, for `Format14Test`.

We also upgraded real clusters of 0.2.1, with two workers and three log nodes: one after a stop, and one after every process was killed under load, which left 560 positions to replay.
All 4,800 and 5,500 retries got their first replies, and the balances were right. The same held after a restore from a folder that 0.2.1 had begun and this version had continued.

## What it costs

One scheduler's packet in its frame, encoded and decoded on one core of a busy host, in nanoseconds. Ranges are three or four runs, in turn.

| payload | 0.2.1 | general codec | with `PacketFrames` |
| --- | --- | --- | --- |
| 20 bytes | 227 to 435 | 475 to 777 | 195 to 333 |
| 2 KB | 508 to 704 | 776 to 1,095 | 518 to 1,079 |
| 64 KB | 6,800 to 11,800 | 8,200 to 9,500 | 8,200 to 19,300 |
| 1 MB | 112,000 to 334,000 | 103,000 to 130,000 | 122,000 to 151,000 |
| bytes besides the payload | 17 | 27 to 34 | the same |

We had guessed that saving one copy would pay for the tree of values that the general codec builds. It did not for small packets, so that one frame is written directly.
For large ones the host's noise is more than the difference.

## What went

The way back to 0.2.0 after an upgrade. The first claim of a new worker is in the new form, so the way back is a backup that the old release took.
