# Second attempts to break the async scheduler

```sh
mvn -pl verification/conformance,tools/cli -am test -Dtest='LaggingEncoderTest,AsyncAnswersTest,SmallHeapTest'
```

A reader who had written none of it went through the async scheduler before it became the default. Since [the first reading](159-attempts-on-the-async-scheduler.md) it had gained itineraries, predicted keys,
slow hosts that run first, cold reads, a pipeline of threads and replay side by side. We looked hardest where the simulators do not. Three things broke, and no campaign had met any of them.

## An object came home without its last write

A host hands a newly created object to its encoder, which takes it home. That assumed that nothing on the host's thread still had the slot. But a slot that is pinned outlives its object's return, and so may still be in the list of unsaved writes.
It takes an object that is written, recalled while pinned, deleted elsewhere, fetched and created again, with a cut before the encoder's turn. The host then saved the write *after* the encoder had returned the object without it.
`LaggingEncoderTest` shows those two messages. By reading, the owner would offer the old value in between, and then stop on a broken rule. `Parting` could have returned such a slot twice in the same way.

Now only a slot that has never left goes to the encoder. We could have taken it out of each list instead, but the next list would have brought the fault back.

## One request skipped a billion positions

A reservation's lead doubles with each strike. On a slow host each link of a chain of cold keys is a strike, although those runs have no position. A request that used the time after 60 links ran at position 1,073,741,866, on an idle cluster.
A restored cluster commits no position before that time in microseconds, so by reading it would have committed nothing for up to 18 minutes. Now only a run at a position lengthens the lead.

Our first test passed. Its request read the time at its very end, and a rehearsal that finishes takes an ordinary position.

## One post ended a worker

[The bounds on memory](185-memory-at-hosts.md) counted objects' values, and assumed that all else was small. Each row is one post of 1,000 calls to `baton dev` with a heap of 384 MB, and each call is within the budget.
They are single runs on three crowded cores, so only large ratios mean anything.

| each call | rounds | before | now |
| --- | --- | --- | --- |
| reads nothing, and replies with 400 KB | 2.7 s, and 938 are told to retry | out of memory | 7.5 s, and the same 938 |
| reads the same 200 entities of 7 KB | 0.4 s | out of memory | 3.2 s |
| looks for 3,000 absent keys | 3.1 s | out of memory | 18.9 s |
| creates 2,000 tiny entities | 9.4 s | out of memory | 19.5 s |

We added these bounds together, and did not measure each alone. A request with up to 32 keys of small objects, and with messages under 4 KB, meets none of them.

| what was not counted | the bound | beyond it |
| --- | --- | --- |
| Travellers' replies and continuations, and stale values | One room among all owners, until the settled position passes | The traveller goes to a host, and the scout uses a stand-in |
| A traveller's small objects | Each counts as 512 bytes once it carries 2 KB | It stops |
| The keys that trials find | One room among all origins | The trial ends, and the host finds the rest |
| The pins of struck requests | One room | The request waits at a slow host, with no pins |
| The needs in a slow host's backlog | 32 for each run that the request has had | They are found again |

The other option was to treat every request of many keys as heavy. That is one rule, but it would put all of a wide workload on the slow hosts even when there is room.

**What is left.** Such traffic is two to eight times slower than under rounds. A host counts a request's widest run, and not the pins that several runs add up to.

## What held

| suspicion | why not, by reading |
| --- | --- |
| The decoder, the host and the encoder share objects | Values are copied between entities, and decoding runs none of the application's code. A small job and a pipelined one are never under way together |
| A traveller's empty stay is dropped, and forgets what it has lent out | What it has borrowed keeps the stay |
| A slow host's run depends on its provisional position | All else that uses the position only tells transactions apart |
| A predicted key is both luggage and a need | Taking anything but an errand drops the itinerary |
| An ask is ignored, and its room is never freed | It is ignored only while the grant is on its way. The encoder's returns go before the host's later asks |
| A slow host's mark is miscounted, or comes an epoch early | The sequencer counts its batches, and owners keep marks for two epochs |
| An export or a backup misses a reply that left above the settled position | Both wait for the last position that a manifest names |
| A record is dropped while a batch with an older horizon runs | Only a committed snapshot's horizon drops it, and every batch below that is closed |
| A lane's results are kept although another has given up | Each lane tells every owner one verdict |
| An effect leaves for a write that is held back, or not committed | It leaves only from the overlay, and below the settled position. An answer that is held back can only cause a repeated post |

`simulate schedule` has no cold reads, so we gave a copy of it disks on which up to nine reads in ten wait. 1,232 seeds of its campaigns passed with the bounds above.
Before any fix, so did 690 seeds of a program that creates, deletes and enlarges a few keys, some with lone surrogates or of 251 digits. That was aimed at the first fault, and missed it. Neither change is kept.
Two real workers, with a snapshot every 100 ms and the pipeline used from 2,000 bytes, passed the check of every reply for 20,000 requests each of `signup` and `exchange`, also before the fixes.

Two small things we saw only by reading, and left. A traveller that is long past its deadline may write an object that has become large meanwhile, just when its owner has dropped the value. That would end the generation.
And a deploy's dry run waits only for what its own worker has heard to be committed, which may be a moment behind another's replies. The deploy itself checks again.

We did not try a deposed generation on real processes, or the relays of a large cluster.
