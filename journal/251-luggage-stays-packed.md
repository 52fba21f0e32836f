# Luggage stays packed until its turn

```sh
bin/baton actors --profile all-hot --shards 2 --hosts 1 --runs 12 --requests 200000 --scale 0.01 --window 8000 --seed 1
```

## The problem

A million sales a second need the hot host's thread to take under 3.3 µs for a checkout. Its limit is 2.5. On 16 machines it took about 5, although [two other threads decoded and encoded for it](194-frames-threads-and-manifests.md).
A decoded request is about 30 lines of the cache. It waited for its position, and then the host had to fetch each line back, which cost more than decoding it.

## The options

Figures are µs for a checkout, on five cores of a machine whose load was about 100. Each row is one process, so the two shards serve as its control.

| who decodes the luggage, and when | host | shards | host / shards |
| --- | --- | --- | --- |
| another thread, on arrival | 5.5 | 12.0 | 0.46 |
| the host, on arrival | 5.7 | 11.3 | 0.51 |
| the same again | 4.9 | 9.4 | 0.52 |
| **the host, at the request's turn (`PackedLoans`)** | 4.8 | 11.2 | 0.43 |
| that, with all the changes below and in [250](250-a-shard-in-the-cache.md) | 4.4 | 10.1 | 0.43 |

So the host does the decoder's work too, in no more time, and the decoder's 1.1 µs is gone. **The 3.3 µs was not reached on this machine.** The application's steps, with the decoding of their entities and the reply, are 2.3 of the 4.4.

The encoder took 3.7 to 4.9 there, as much as the host, since all that it reads was written on another core. So the thread that used to decode now takes every second batch to encode. That has passed an audit through a kill, but its gain has not been measured.

## Smaller changes

These were measured as in [250](250-a-shard-in-the-cache.md), with 30% of the requests on one event.

| change | its own gain |
| --- | --- |
| `HostPrefetcher` touches the next 16 requests, their anchors, and the residents that were last used with those | hosts took 5.5 against 6.1 in one pair, and 6.4 against 6.4 in another |
| A batch is compressed with a table of 1,024 entries, by a compressor that is kept | 0.90 became 0.58, for 34.4 logged bytes in place of 34.1 |
| Counts by hash tell whether the host has asked for a request's luggage | 0.27 became 0.13, on the hot host |
| A host is relieved only while its thread is busy (`LaneLoad`), and not at every large job | not measured. Encoding took 2.4 to 3.0 on the host's own thread |

## What failed, and wrong guesses

- **On one thread, hosts gained nothing in all.** Decoding, running and encoding took 7.6, 7.8 and 7.8, against 7.7, 8.4 and 7.5 at f9ab4d73. Their policies changed meanwhile, and encoding became dearer by 0.2 to 0.5.
- Keeping the compressor alone gained nothing. Setting up a new one had brought its table into the cache.
- Prefetching decoded luggage cost as much as it saved.
- Matches of at least seven bytes compressed no quicker, and logged 8% more.
