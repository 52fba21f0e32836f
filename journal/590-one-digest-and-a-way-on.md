# One digest, and a way past a replay that differs

```sh
bin/baton differ --processes
bin/baton differ --processes --programs 200    # also with --sharing, --runs and --indexes
```

## The problem

Six scripts left a cluster of 0.4.0 that never started again. Four had [replies that depended on the process](bugs/replay-replies-with-words-of-a-process.md), and two [a digest that was computed in two ways](bugs/replay-two-ways-to-digest.md).
The check that guards the promises had become the likeliest way to break them, and its only way out gave up acknowledged requests. Every test had compared runs inside one process.

## The digest of writes

| option | result |
| --- | --- |
| Mend the short cut through the undo log | Not built. It would hold until the next state that changes without an entry |
| Accept either sum | Not built. One batch mixes both ways, and a wrong sum stays in its slot until a later walk |
| **Hash the canonical form everywhere, as 0.3.1 did** | Chosen. It costs what the stored form costs, and fails only where that would |

[476](476-digests-from-the-undo-log.md) measured what this gives back: about 6 µs of a cold host's 17 for each sale, and a gain on a hot one. We did not measure it again. Plain writes to large, busy entities go unhashed again, for [the reasons of 405](405-digests-of-large-busy-entities.md).

A leader of this release asks for forms at every cluster version, which workers of 0.4.0 understand. The walk of terms stays only for batches of a leader of 0.4.0.

## Aborts in the JDK's words

A list of wordings that are known to be steady cannot be complete, and leaving out all the others would take `Index 5 out of bounds` from users. So the known unsteady ones are reworded in one place, and the log keeps every abort whose class is the JDK's, up to 4 KB.
A replay still runs the call, and takes the logged words if it aborts too. Logging every abort was rejected: an on-sale has many, and the application's own words are steady.
Before version 18 such an abort is logged as imposed if it has an address, which 0.4.0 can replay too.

## Telling differences apart

A batch's part ends with three sums of 32 bits: of its replies' bytes, of their meaning, and of its writes. Each call has one byte of its reply's hash, which names it 255 times in 256. The 64-bit digest still decides whether anything differs, and manifests, snapshots and messages are as they were.

| what differs | the replay |
| --- | --- |
| an error's message, or a description | reports it, and goes on |
| a result, an error's type, or a write | stops, until `acceptReplayBefore` covers the batch |

The setting is a position and not a switch, so one that is left in place accepts nothing later. A write's request is not named unless its batch has only one: an entity is hashed once for a whole batch.

Owners keep a lane's results before the coordinator has checked them. So a lane gives up at a batch that may differ, and that stretch runs again in order. Workers of 0.4.0 get no lane from a newer coordinator, since they would not.

## The tails of 0.4.0

Those have one sum, and an address in it cannot be computed again. If such a batch differs, and holds one of the known causes, the replay reports it and goes on, but only on the JDK that ran it.
The causes are a reply with an address, a parsed date or two empty arrays, a written entity with a view of a list, and one of over 8 MB, which would take too long to walk for each batch. Another difference in such a batch would be reported alike, and not told apart. The retry of such a request can have another address in its message.
Asking the operator each time was rejected, since a rolling upgrade must survive a crash by itself.

## What we checked

- On 0.4.0, the comparison across processes finds each of the six bugs.
- The six folders that the scripts left with 0.4.0 opened by themselves, with every acknowledged write.
- Three workers went from 0.4.0 to this release under 16,529 such calls, with four kills of one worker and one of all. Every total was right, and no retry had another status, position or result. Twice a worker of 0.4.0 coordinated the replay and stopped, and a new one took over.
  347 retries had other wording. Those that we looked at, in a shorter run at version 18, were all descriptions of empty arrays. That ends with a deploy by compiler version 4.
