# A traveller goes straight to its host

## The problem

Once a checkout's keys are predicted, its origin runs no trial. Yet it still spent 3.2 to 4.0 µs on each, more than a quarter of its shard's time.
It heard of the request three times: from the traveller, and from the owners of the order and the wallet. Each time the request's keys had left the processor's cache.
It decoded each loan, only to encode it again for the host.

## The options

| | result |
| --- | --- |
| touch the waiting requests in groups | about 0.5 µs ([217](217-an-owners-cache-misses.md)); taken out |
| keep the loans encoded at the origin | not built: it saves no message, and needs a second scout for every surprise |
| **let the traveller pick up the rest, and join the host itself** | chosen |

The origin gives the traveller an `Itinerary`: the predicted cold keys, the host, and the join up to its luggage. The continuation runs as before, until it stops at a busy object.
Each owner on the way adds the errands that it owns, the traveller visits those that remain, and the last owner sends the join.
A checkout takes 9 messages in place of 12, and the same four legs to its host. Its origin keeps none of its keys.

One rule covers all surprises. If the ID is in use, an errand is busy or lent, or the traveller takes an object that was not predicted, it drops the itinerary and goes back like any other.

## The gain

Measured as in [217](217-an-owners-cache-misses.md), on one build, against `--tune maxDetours=0`. 95% of checkouts went straight. Three runs of each, in turn, in µs a checkout:

| | back to the origin | straight |
| --- | --- | --- |
| the origin's messages | 3.44, 3.94, 3.99 | 1.18, 1.28, 1.22 |
| lending and taking back | 1.02, 1.18, 1.17 | 0.66, 0.64, 0.61 |
| visits, without the application's steps | 0.75, 0.88, 0.91 | 1.65, 1.63, 1.36 |
| **the shards in all** | **14.6, 16.1, 17.0** | **13.3, 13.9, 11.8** |
| the hosts, as the control | 4.4, 5.5, 5.6 | 5.2, 5.4, 4.5 |

So it saves about 2.2 µs. The call now rides along on every hop: three workers sent 939 bytes a request, and 854 before keys were predicted at all.
In one run each, the shards of `hot-buyers` took 12.3 against 14.8. Those of `festival` took 18.7 against 15.4, while its other actors were slower by as much, so it showed no gain.
Only 69% of its requests went straight. One that turns back takes up to three more legs. The machine was too busy to show what that does to the p99.

## What went wrong

The first version did not read an errand's key with its group, and gained almost nothing. An errand on the disk would also have been sent round for ever, so an assertion now guards that.

The simulator's usual traffic is too varied to be predicted: 200 seeds had 40 such joins, and 10 seeds of `simulate faults` had none.
`simulate schedule --patterns` has requests that mostly follow a pattern, and its first 400 seeds had 2,689.
