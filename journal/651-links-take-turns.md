# Links take turns

## The problem

Among 128 workers, a turn took 5.5 ms, since it sent to all 21 neighbours at a price of 250 µs each. A request waited for a turn to be admitted, at each relay, at its owners, to reach its host's thread, and again to leave it. Travel took 32 to 44 ms, for five or six hops of 1.3 ms.

## The options

| | |
| --- | --- |
| Only a lower price | It shortens every wait, and the kernel's share rises with it |
| **A budget that all links share, of which the longest silent link takes first; turns by their own price** | Chosen, with a lower price. A packet on a quiet link leaves at once, and a turn no longer waits for the links |
| The link with the oldest packet first | Not built. With every link busy, a link's first packet waits a whole round, where taking turns gives half |
| Direct routes from origins to owners | Not built. A post of 100 would send 115 packets in a burst, which takes as long as the relay does |
| Rows and columns in phases, by the clock | Not built. It needs clocks that agree to a fraction of a millisecond |

`Prices` replaced `PacketPrice` and `BacklogPrice`, and a weight replaced the separate rule for urgent bundles. A message now costs a 24th of a round trip, not an eighth. One host is at the floor of 10 µs either way.

## What each gains

Simulated, with 121 workers and near hosts at 100,000 a second. Each figure is the median wait of a whole post in the second and third second, in ms.

| | a price of 250 µs | 160 |
| --- | --- | --- |
| one turn sends to all | 65, 63 | 48, 47 |
| links take turns | 55, 51 | 46, 43 |

On 128 machines, a scratch build changed its price every 4 s. All hosts were in use, and the leader lost 30% of its time, so only travel says much. Each line is three seconds.

| | travel, ms | the median worker: packets a second | its tunnel, % of a core | idle, % |
| --- | --- | --- | --- | --- |
| 250 µs | 37 | 6,500 | 32 | 64 |
| by need, about 150 | 30 | 9,700 | 38 | 59 |
| 110 | 30 | 13,000 | 44 | 52 |
| 110, and turns of 0.5 ms | 24 | 12,700 | 44 | 53 |
| 70 | 30 | 16,900 | 49 | 49 |

So little is gained below 150 µs. A third of the packets are TCP's acknowledgments, which Linux sends whenever two bundles come with none going back.
Under a backlog, 600 µs sold 360,000, the former 270 sold 329,000, and 200 sold 255,000, in four seconds each. So a backlog now gives 600 µs to a worker with up to 19 links, and a round of 12 ms beyond that.

## Our wrong guesses

- **"A budget for the sender is enough."** A relay's only busy link is the one to its host, so that link took all that the relay could spare. The hot machine got 14,500 packets a second, its engine waited for a core for 57% of the time, and a hot request took 168 ms.
  A link in a grid now leaves at least as many prices between its bundles as a row has workers. In the next run that machine got 8,600, the wait for a core was 35%, and a hot request took 65 ms. The same run spaced the parts of old posts, and had another hot machine.
- **"The engine's priority holds it back."** With the host's niceness and a slice of 100 µs it still waited for 47% of the time, against 49. Nor did a weight of 8 for urgent links, looks every 0.3 ms, or seals 2.5 ms apart gain anything. Each had four seconds.
- **"48 machines will show the same."** Of two such clusters, the first overloaded its six near hosts, and the leader of the second lost 53% of its time. Neither could tell the paces apart. The second led to [the leader's handover](692-a-slow-leader.md).

We did not time this change alone on one host.
