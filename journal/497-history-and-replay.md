# Which requests changed this entity?

**This is not in the product yet.** The commands, the console's button, the debugger, the testkit's part, their tests and the manual's page are in [a patch](prototypes/history-and-replay.patch). What keeps it out is the [target of speed](#figures), and [the points at the end](#left-open). Nobody else has read it.

```sh
git apply journal/prototypes/history-and-replay.patch
mvn -pl tools/cli -am test -Dtest=HistoryTest
```

**The problem.** A trial marketplace had a wallet at -4,650, and nobody could say why. The feed's changes name no request, and its replies have no arguments. To debug one request took a restore of two million entities, and arguments typed from memory.

## The options

| option | |
| --- | --- |
| Log each request's writes, or an index from entities to requests | Every sale would pay for a question that is rarely asked. Not built |
| Restore the whole state, and replay everything | Its cost follows the state's size. Not built |
| **Run again only the batches that matter, on only their keys** | Kept. The log already names each batch's keys, for the parallel replay |

## How it works

The code is in `server.history`, and reads a `Past`, which is a log (`LogPast`) or a backup (`BackupPast`).

1. `Selection` reads the input between each two snapshots. A batch is wanted if it wrote the entity, or holds the request. It is needed if it is wanted, or wrote a key of a later batch that is needed.
2. `Rerun` goes through the base and the deltas once, keeping only the needed batches' keys. At each snapshot that begins such a stretch, it runs them in order (`CallsInOrder`).
3. A history's last change in each stretch must equal the next snapshot, byte for byte, or it is refused. Changes after the last snapshot, and single replays, have no such check.

A state is exact only from the snapshot that committed its base, so the log's reach ends at its older base, whatever `keepFeedSeconds` says. The answer always covers an unbroken end of the past, and says where that begins.

A replay first makes a `SavedRequest`, and then runs that alone. So the debugger's process meets no other request, and the testkit loads the same file. There the saved code is the cluster's own jar, and the mended code arrives by the usual deploy, with its review and migrations.

## Figures

**The target is one entity among ten million requests within 10 s, and it has not been shown.** These are single runs on a starved machine, from a backup of 118 MB. It had 436,000 positions: Kestrel's loading at scale 0.01, and about 220,000 sales on two workers.

| history of | lines | CPU | time |
| --- | --- | --- | --- |
| a wallet that never existed, so only the first pass | 0 | 5.5 s | 8.4 s |
| a wallet that was only loaded | 1 | 8.3 s | 8.9 s, and 15.4 from Kafka |
| a quiet event | 1,153 | 22.6 s | 19.5 s |
| the hot event | 28,421 | 23.0 s | 15.5 s |

Each includes a cold JVM. Both events agreed with every snapshot. I expect ten million to miss the target:

- Keys are logged by batch, so during a sale one wanted request needs much of its stretch. That runs on one thread. Stretches are independent, and could run side by side.
- The second pass decodes every chunk up to the last stretch, with the records of requests, which it then ignores. The log is read on one thread.
- A backup's files are all checked first, and then read twice.

## Left open

- Requests of 0.2 may not name their keys, and are then refused. An answer that a worker of 0.3.0 failed to parse runs as if it had been parsed, which a history refuses if it changes the entity.
- A history needs the class to be in the present code.
- A worker runs the application's code for the console with the request's own limits, outside its budgets for calls. Its bound on memory covers input, keys and stored forms, but not decoded entities.
- No test has wakes, answers, migrations, a restored cluster, a bucket, or a snapshot within a batch.
