# Two hops to the host

```sh
bin/baton fleet --workers 8 --mix festival --rate 20000 --bulk 1 --counters
```

## The problem

A predicted checkout [travelled](218-straight-to-the-host.md) to the owners of its ID, its buyer and its wallet, and then to its host. Those four hops took 13 of its 60 ms on one host, and 38 on sixteen machines.
On the way it ran steps that the host ran again, for 3 µs of the engine threads. Each hop carried the call, the errands and all luggage so far.

## The options

| where the cold objects meet | hops | |
| --- | --- | --- |
| In the traveller, which runs no steps | 4 | It saves the 3 µs, and nothing else |
| At the origin | 3 | The origin decodes and encodes each loan, which page 218 measured at 2.2 µs |
| At the shard of the host's worker | 2 | The hot host's engine thread would read five messages for each hot sale. Not built |
| **At the host** | 2 | One look-up in a small table and one copy for each part, on a thread that reads those bytes anyway |

The origin sends the call to the host (`Announced`), and tells each owner to send its object there (`Forward`). `JoinAssembler` makes the same join of them as before, so the rest of the host is unchanged.
An owner that cannot lend says so (`Withheld`), and the host asks for that object as for any busy one. So a surprise no longer sends the request back.

That deleted the errands, and the limit `maxDetours`. The messages need cluster version 17. Below it, an origin takes the objects itself, and an owner drops the itinerary that an origin of 0.3.1 sends.

## The gain

Eight simulated workers with round trips of 2 ms, whose commit takes 17 ms. Each is the third second of one seed, before and after.

| | median, ms | bytes of the scheduler for a request | went straight |
| --- | --- | --- | --- |
| `uniform` | 38.3, 34.2 | 1,326, 806 | 99%, 100% |
| `pick` | 44.0, 33.2 | 2,086, 843 | 42%, 100% |
| `transfers` | 30.7, 30.5 | 303, 190 | 100%, 100% |
| `tpcc` | 36.8, 35.2 | 1,425, 1,297 | 29%, 48% |
| `festival` | 38.4, 34.6 | 940, 583 | 73%, 88% |
| `hot-buyers` | 37.6, 34.7 | 1,016, 701 | 93%, 97% |
| `onsale-long` | 37.3, 34.2 | 1,044, 688 | 88%, 90% |
| `exchange` | 34.0, 32.3 | 537, 409 | 70%, 95% |
| `shop` | 35.8, 35.2 | 928, 734 | 58%, 67% |
| `signup` | 41.3, 39.6 | 587, 506 | 1%, 22% |
| `provenance` | 45.3, 46.0 | 958, 970 | none |

Eleven other mixes and profiles gained too, or changed by 0.2 ms at most. Three real workers sent 1,030 bytes for a checkout before, and 680 after.

## What is left

The call reaches its host one hop before its luggage, so the host could ask for its position then, and save one more hop. We did not build that. A batch would have to wait for its luggage, or else run empty whenever the leader is nearer than an owner.
