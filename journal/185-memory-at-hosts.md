# The async scheduler's memory, and its long requests

```sh
mvn -pl tools/cli -am test -Dtest=SmallHeapTest
mvn -pl verification/conformance -am test -Dtest='AsyncAnswersTest,AsyncPlantedBugsTest'
```

[A reading](159-attempts-on-the-async-scheduler.md) found two faults that rounds do not have. With a heap of 384 MB, calls to 400 entities of 1 MB, or to 16,000 of 24 KB, ran out of memory.
And a request that ran for 17 s held the settled position, and so snapshots, effects and the feed. We built only the options that we chose.

## Memory

The unit is an actor's *room*, which is `cacheBytes`. Bytes were held in six places.

| where | the bound |
| --- | --- |
| An owner kept each value for as long as it was lent | It keeps none of 1 KB or more, and reads it again (`Homes.dropValues`) |
| Luggage and peeks | All owners together lend one room, since all may go to one host (`LentBytes`). Objects under 256 bytes are not counted |
| What travellers decode and allocate | One room, and then they stop and go to hosts (`ExecutorPool`) |
| What a host asks for | Three rooms. Each ask sets room aside (`Fetcher`) |
| What a host keeps | Two rooms (`ResidentPolicy`) |
| What a batch decodes and allocates | Half a room, and the rest of the batch goes into the next |

| question | options | choice, and why |
| --- | --- | --- |
| How does a host learn a size? | From scouts, in `Busy` and `Need`. Or the ask names the room, and the owner of a larger object answers with its size | The second. A key that a run has missed comes from no scout, so the first would need it too. It costs a round trip for each large object |
| Requests that have half of their objects fill the host | Take requests on only when all of them fit. Or let the oldest overdraw | The second, since nobody knows all of a request's keys beforehand. Two planted bugs show that less than this deadlocks |
| One request guesses at hundreds of large objects | | Its guesses take one room. What it really uses is bounded as before, by an abort |

Our wrong guess was that stored sizes would do. An array of a million zeros is stored in a few bytes, and travelled as cheap luggage that a scout and a decoder each decoded and kept.

## Long requests

A slow host now runs a request first, and takes a position afterwards. Its objects stay put meanwhile, so the run counts if their stamps allow that position, which is the rule for luggage too.

That alone would not free snapshots, since a thread that is in a long run sends no mark. We could have given the run a further thread, on copies of its objects.
Instead a slow host marks each *batch* when it closes, and the sequencer tells the owners how many marks to expect. That costs a message to each shard for each heavy request.

**What is left.** A run that reads the time or its position, as sending an effect does, must be repeated at its position, and holds that until it ends. Only `loopTurns` bounds this. Rounds stop everybody for such a run.
And a long run still holds its objects, even those that it only reads.
