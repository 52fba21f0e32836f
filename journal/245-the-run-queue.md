# A host's run queue

```sh
journal/prototypes/model/run.sh festival 1000000
```

Figures are single runs of [the model](244-why-hot-events-collapsed.md).

## The problem

A miss cost two round trips, one to the owner and one to the sequencer. On a busy host the retry then waited behind 16 sealed batches.
And a request that waited for another's luggage unpacked its own, which the hot thread then had to encode and return: 21 to 31 objects in 100 requests of `festival`.

## The choices

| for a retry's position | |
| --- | --- |
| Spare positions in each batch | The console and `Parting` count positions as requests. Not built |
| Its batch stays open | That holds up the results of the batch's other members. Not built here, but see [serial fetches](265-serial-fetches.md) |
| **A seal names only a count, and the batch takes its members at its turn** | A retry goes first, and the newest request moves to the next batch. Any position will do that was sealed after the request came |

| for a request whose object is luggage | |
| --- | --- |
| It keeps its own luggage if the holder is older | The holder may be in a convoy that waits for that luggage. Not built |
| **It waits in the run queue** | The queue always moves, so nothing can deadlock. If the object has not come by its turn, it unpacks as before |

| change | where | before | after |
| --- | --- | --- | --- |
| Members at the turn | an opening each 2.5 s on 16 workers: p99, ms | 230 | 164 |
| | the same: requests of 10,000 that wait over 48 ms at a host | 51 | 12 |
| Waiting in the queue | `festival`, thousands a second | 132 | 155 |
| | `hot-buyers` and `shop`, where few requests collide | 154, 97 | 140, 89 |

The last two rows are within the noise, so they prove neither a gain nor a loss.

## What is left

`festival`, `hot-buyers` and `shop` still run on one thread, at 6 to 11 µs a request in the model. Half of that is the application's own run.
