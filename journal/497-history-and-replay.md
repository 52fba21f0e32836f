# Which requests changed this entity?

**The problem.** A trial marketplace had a wallet at -4,650, and nobody could say why. The feed's changes name no request, and its replies have no arguments. To debug one request took a restore of two million entities, and arguments typed from memory.

## The options

| option | |
| --- | --- |
| Log each request's writes, or an index from entities to requests | Every sale would pay for a question that is rarely asked. Not built |
| Restore the whole state, and replay everything | Its cost follows the state's size. Not built |
| Look for the entity in the deltas, and run only those stretches | It misses a value that changed and changed back, such as a refund. Not built |
| **Run again only the batches that matter, on only their keys** | Kept. The log already names each batch's keys, for the parallel replay |

## How it works

The code is in `server.history`, and reads a `Past`, which is a log (`LogPast`) or a backup (`BackupPast`). A *stretch* is the input between two snapshots.

1. `Selection` reads all stretches side by side. A batch is wanted if it wrote the entity, or holds the request. It is needed if it is wanted, or wrote a key of a later batch that is needed.
2. `FollowedState` searches the chunks of the base and the deltas side by side, and keeps only the needed batches' keys.
3. Each stretch with a needed batch runs from its own snapshot (`Rerun`), beside the others.

A state is exact only from the snapshot that committed its base, so the log's reach ends at its older base, whatever `keepFeedSeconds` says. The answer always covers an unbroken end of the past, and says where that begins.

A replay first makes a `SavedRequest`, and then runs that alone. So the debugger's process meets no other request, and the testkit loads the same file. There the saved code is the cluster's own jar, and the mended code arrives by the usual deploy, with its review and migrations.

## Why it cannot be wrong

The first version compared only a stretch's last change with the next snapshot. That left the changes after the last snapshot, every single replay, and any stretch that was wrongly passed over without a check. Now there are two:

- **Each batch that runs again must give its logged digest,** which covers replies and writes. The log has running sums, so a batch's own is a difference, and a snapshot's sum gives that of a batch which it splits. This also covers the answers that 0.3.0 failed to parse: they are refused.
- **Every stretch must lead from one snapshot's value to the next one's,** also those in which nothing ran.

The digest also tells whether a stretch's input is whole when its last positions are void. The batches of 0.2 need not name their keys, so the reach ends at them.

## The console

Its route runs the application's code on a worker that may be in a sale. I weighed three ways:

| option | |
| --- | --- |
| A child process | It shares the container's memory, so the kernel may kill the worker instead. Not built |
| No route, and the console prints the command | Most questions are small, and support has no access to the log. Not built |
| **One thread under an allowance** | Kept. One ledger of 1/64 of the heap counts input, keys, chunks, decoded entities and lines. The thread sleeps so as to use a quarter of a core, and gives up after ten CPU seconds. A request that becomes heavy is refused, by the hook that the hosts use |

The first version also loaded the application's classes anew for each question, which on a worker leads to full collections. It now shares the feed's.

## Figures

The target is one entity among ten million requests within 10 s. **It was met in two questions of three.** This is one run on a host of 32 cores that others disturbed, with the cluster idle beside the command:

```sh
benchmarks/leaving.py history --workers 8 --worker-memory 5000 --scale 0.05 --rate 200000 --seconds 32
```

| among 10,432,759 positions | seconds | CPU seconds |
| --- | --- | --- |
| the history of a wallet with four changes | 9.5, 9.2, 11.5 | 116, 117, 129 |
| the replay of one sale | 4.9, 6.2, 7.1 | 45, 60, 68 |

Each includes a cold JVM. Before the stretches ran side by side, 436,000 positions took 8 to 20 s on a starved machine.

## What stands in the way

I expected about 30 s of CPU for a history, and it takes four times that. It has not been profiled, so these are guesses:

- A history decodes every delta to its end, with the records of requests, and a replay stops at its stretch. That may be most of their difference.
- The first pass makes objects of every call and key, only to compare one key.
- The log's client keeps four idle readers, so 32 threads open and close Kafka consumers all the time.
- The command runs with the JVM's default collector and a small first heap.

A busy entity's history is bound by its output, since each line has all its fields twice. It was not timed again. No test has a bucket, or a snapshot within a batch.
