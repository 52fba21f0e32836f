# Fetches that follow each other one by one

```sh
bin/baton mix raffle:300000 raffle-long:50000 --workers 8
```

## The problem

Each draw of `raffle` needs a ticket that only the draw before it can name. So one round trip sets the pace of them all. On a quiet host, rounds answered 118,000 requests a second, and the async scheduler 39,000, with waits of 4 s.
A loaded worker takes a turn every 2.4 ms. A draw waited for several of those to fetch its ticket, and then for a position.

## The choice

| option | |
| --- | --- |
| shorter turns for all | Frames are dear. On 16 machines that made the checkouts' p99 over twice as long |
| owners send many objects of that class, as under rounds | It helps only while the class is small |
| **these asks and their answers wait for no turn** | `SerialFetches` hurries one at a time, where looking ahead has found nothing, or an overdue request is chased |
| **the batch stays open for the answer** | For at most 10 ms, and only while no other batch waits |

We built the last two together, and did not measure each alone. These are thousands of answers a second on the quiet host, one run each, with other changes between the builds.

| | rounds | before | after |
| --- | --- | --- | --- |
| `raffle` | 118 | 39, and later 49 | 114, and no request took over 0.98 s |
| `raffle-long` | 11.7 | under 3 | **5.7** |
| `provenance` | 32 | 17, and later 15 | **24** |

## What is left

`raffle-long` is still half as fast as under rounds. In [the model](262-chains.md#each-change) a draw fetches each of its 1,000 tickets once, so the rest is the round trip itself.
That wakes four sleeping threads, where rounds poll. We take that to be the cause, and have not shown it.
The model gives `provenance` 24,000 too, with 30,000 lots and CPU at twice the cost. The shards are then fully busy, so the next gain is a cheaper hop.
