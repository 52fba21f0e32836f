# Why hot events collapsed

```sh
journal/prototypes/model/run.sh onsale-long 2000000 -Dw=16 -Drate=200000 -Dparts=20
journal/prototypes/model/run.sh all-hot 600000
```

## The problem

[One run in six](141-both-schedulers-on-one-host.md) fell to 9,000 sales a second when its hot event opened. `bin/baton actors` never showed that, since its legs take no time.

So we wrote [a model](prototypes/model/Model.java). It runs the real actors and `HostLane`s of many workers on one thread, and charges each step's measured CPU time to a simulated core. Turns are paced, and the log is a wait of 15 ms.
Clients send posts of 100, and a wait is that of a post. It has no HTTP, disk, sockets or collector, and it still paces [the leader's traffic](258-urgent-traffic.md).
For `tpcc` it gave 32,000 a second, where real workers on a quiet host gave 32,000 cold and 48,000 warm. For `tariff` it gave 491,000, where those gave 214,000.

Figures on this page and the next three are single runs of it, on six cores of a host with a load of 85 to 175. Rates of one build differ by up to 30%, so the counts mean more.

## The causes

On 16 workers it fell to 9,000 a second in its first run. Traces of each move and each convoy showed four causes.

1. **Rank alone decided which object moved.** One section became busy on a higher host, and the hot event followed it there with its whole queue.
2. **Owners refused to read ahead what was out.** The next few hundred sections were still on the old host, or were the luggage of picks in that very queue. So each cost a round trip for 125 sales, and a longer queue had more of them out.
3. **A busy object visited every host that had asked for it,** by age, even those whose requests had gone on.
4. **A full host evicted its newest objects first,** which were those that it had just read ahead. That began after 64 MB, or 2,450 sections, in each of four runs of `all-hot`. It also cost `shop` 5 to 10 misses in 100 requests.

## The choices

| change | where | before | after |
| --- | --- | --- | --- |
| `Eviction` spares what was used last, or is awaited | `all-hot`: requests in a convoy, of 100 | 18, 30, 60, 187 | 0 |
| Guesses wait and recall; weights decide moves; other waiters are sent after the object | `onsale-long`: longest wait, ms | 2,123; 2,121 | 617 |
| | the same: requests in a convoy, of 100 | 79, 68 | 2.9 |
| Looking ahead passes what is here, and a new scan of hot keys speeds up sooner | an opening each 2.5 s, among 2,100 events: p99, ms | 317 | 222 |
| A host keeps luggage that it has asked for | the same | 222 | 230 |
| [A retry takes the next position](245-the-run-queue.md) | the same | 230 | 164 |

The three parts of the second row came together. The fourth change moved only the longest wait, from 483 to 305 ms, but [waiting in the queue](245-the-run-queue.md) rests on it.

`unguessable` names its sections by a hash. In two later pairs of runs it kept 82% and 71% of the rate of `all-hot`.

## What failed, and our wrong guesses

- [We had blamed a convoy's patience](186-placement.md#what-failed-and-our-wrong-guesses). The collapse came all the same after that change.
- Evicting the least recently used failed `LargeEntitiesTest`: a cycle over a little more than fits then nearly always misses. Now a hand goes round the older three quarters.
- Kept luggage at first counted as fetched. The encoder could then return it before its owner had heard that it had moved, which the campaign of pending work found.
- Once looking ahead passed what is here, it named thousands of orders of one district for a queue of ten districts: 26 keys a request in `tpcc`. A look now names 256 at most.

## What is left

An opening still has a p99 of 150 to 330 ms for half a second, where the model's median is 87 and its calm p99 about 120. The aim is 100.
The event's first buyer carries it about for 40 to 50 ms, and its first sections take two to four more round trips.
