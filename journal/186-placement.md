# Where busy objects go, and how a queue finds its next key

```sh
bin/baton actors --mix festival --shards 4 --hosts 4 --requests 100000 --runs 4 --seed 1
```

All figures are the last of four runs of that command, once each, on four shared cores. So the counts mean more than the rates. We did not alternate the versions, or repeat them.

## The problem

A host pulled whatever it missed, however hot. Origins chose a host by heat, of which each heard a different count. So two hosts took one group from each other, by the ages of their requests, and each move struck a whole queue.

## Objects move only upwards

| option | |
| --- | --- |
| The request goes to the hotter object, as in the prototype `overlap` | Not built. That prototype needs hosts' loads, and falls back on a rank whenever both objects are hot |
| **Hosts have a fixed rank,** as in `gather` | Everybody agrees on it without a message, and an object can move only as often as there are hosts |

A large object simply counts as busy, so it too moves only a few times. A request is sent on four times at most, and then ages decide. Hosts tell owners what is hot, since scouts never name a payee.
The same change let a request keep its luggage while an owner answers, and stopped lending copies of objects that are often written.

| | misses in 100 requests, before and after | µs a request on all threads | thousands a second |
| --- | --- | --- | --- |
| `checkout` | 4.1, 1.9 | 34, 39 | 89, 77 |
| `onsale` | 68, 9.9 | 60, 39 | 51, 64 |
| `festival` | 72, 8.3 | 77, 42 | 37, 55 |
| `hot-buyers` | 150, 6.2 | 76, 40 | 40, 80 |
| `exchange` | 114, 0.3 | 184, 33 | 12, 84 |
| `social` | 14, 2.2 | 228, 96 | 14, 24 |
| `shop` | no run ended in 60 s, 76 | 237 after | 6 after |

## The heuristics that followed

They came in one step, so each gain is shown by a count that only it can move.

| class | what it does | before | after |
| --- | --- | --- | --- |
| `Parting` | A host with over 1.25 times its share keeps its busiest group, and hands others over | `checkout`: 3.2 of 5.9 µs on the highest host | at most 1.5 of 4.7 on any |
| `GuessPolicy` | Scouts stop naming the classes that hosts have anyway, and go on through one sample that trials get past | `checkout`: 295 hints and 5.5 grants in 100 | 101 and 3.0 |
| `Convoys` | After four misses of one key, the queue waits without running | `onsale`: 9.9 misses in 100 | 1.5, and 14.5 that wait |
| `LookAhead` | Runs the struck requests again and again, each on the writes before, to find keys of any form | not measured | below |

With `Section.keyOf` changed to a hash of the number, and all sales on one event, the hot thread took 4.7 µs a checkout, against 3.7 with numbered sections. Both had 0.1 misses in 100.
On `rates`, the four hosts took 0.3 µs a request each. `maps` took 28,000 to 83,000 changes a second, with no log.

## What failed, and our wrong guesses

1. **`shop` collapsed for three reasons.** Each awaited order made `ReadAhead` name 4,096 keys again, which was 86% of the thread. Reading ahead stopped at less memory than eviction began at, and so for good.
   And a price list too large to send ended every trial, so a scout now asks for a large stale value once a trial has failed in it. With created objects going home through the encoder, it rose to 66,000.
2. **A convoy turned ages upside down.** An old request waited in it, with the event pinned, and never asked for the wallet that another host kept from the younger ones. `stadium` had a p99 of 21 s. Now an older request always runs.
3. **Ending a convoy as soon as its object was out** made `onsale-long` wait four times a request. Picks also used sections before their turn, which hid the scan, so keys that turn hot are a scan of their own.
   Both together took the waits from 400 in 100 to 2.1, and the misses from 4.5 to 0.7.
4. **Prefetching a batch's luggage into the cache,** as `gather` does, gained nothing: 5.5 to 6.7 µs without, and 5.2 to 6.9 with, in three alternating runs of `hot-buyers`. It is not kept.
5. **A convoy's patience ran from its start.** On a whole host, one run stalled when the hot event opened, with 14 misses and 1.2 bars in 100. By reading, a loaded owner's slow answer ended the convoy, whose whole queue then unpacked.
   Now it runs only while another holder has the object, and then unpacks a few at first. A first version of that never ended the convoy, and hung in seed 85 of the indexes. We did not reproduce that stall. Already before that, 1,500 storms had stopped noticing a convoy that never gives up, so `ConvoysTest` judges that rule, and no planted bug does. So nothing shows that a campaign reaches a hang which needs it.
6. **Sealing retries before new requests** is kept on reasoning alone. In two runs on a crowded machine, the p99 of `festival` was once worse and once far better.

## What is left

- The hot thread takes 3.7 µs a checkout here, and the aim is 2.5. Three quarters of that is the request's own run. On `festival` it takes 7.6, a quarter of it in cache misses of the table.
- A group that moves leaves its other objects behind, and each is then missed once. The first seconds of `festival` and `hot-buyers` have 20 to 35 misses in 100.
- A chain of cold keys costs two round trips a link once it is at a host. On three real workers on four cores, `provenance` gave 1,728 answers a second, and a draw of `raffle` waited 6 s.
  A halted batch could keep its positions, which would save one of the two.
- The hottest group is not moved to a quicker machine, or away from the leader.
