# The stalls on 128 machines, and going round them

**To repeat it:** `sudo benchmarks/faults/run.py outages --faults stalls --rate 6000 --seconds 24` on one host. The runs on 128 machines need [such a cluster](../benchmarks/README.md#several-hosts).

[The first runs](23-fleet.md) sold 201,000 a second with a p99 of 2 to 8 s, because every 10 to 20 s all sales stopped for a
second or two. We had five suspects and no proof. The raw lines are in [stalls.txt](results/fleet/stalls.txt).

## First an instrument

In lock-step everyone waits for the same thing, so "whose packet came last" nearly always names another waiter. We
made each worker report only what it sees at first hand (`Delay`): its engine was away from its sockets, its process
stood still, an append was slow, or a message took longer than the quickest on its link. That last one needs no common
clock. The leader adds each slow batch's rounds. Beside the workers we read every socket's `TCP_INFO` each 30 ms, and
ran a heartbeat thread on each core.

32 workers had the stalls too, at a quarter of the cost: three in two minutes.

| suspect | what we saw in the measured minute |
| --- | --- |
| the collector | the longest pause was 48 ms |
| a machine that is descheduled | no heartbeat overslept by 40 ms |
| page-cache writeback | on an idle pair, writing and syncing 4 GB delayed a ping by 33 ms at most |
| the log | no batch took over 77 ms to become durable |
| the network | **one round took 584 to 654 ms, and one or two messages were late by just as much** |

The late messages were between one machine and two or three others. Every other path of those machines worked. The
sender's TCP retransmitted four or five times to no effect, and its tunnel's connection, which is TCP too, had a closed
window. So bytes were stuck below the virtual machine, for about 200 + 400 ms: what Linux takes to repair a packet that
is lost twice. That is an inference, since we cannot see those hosts. It explains why cutting our own retransmission
wait to 30 ms had done nothing. With 128 workers there are 2,700 paths, and any one stops them all.

## What we did

| option | |
| --- | --- |
| a second connection to the same worker | no use when the path is what stands still, as it often was |
| every packet by two ways | doubles the packets, which are what a round costs. Not built |
| **a detour, once a path is shown to be at fault** | built (`wire.Detours`) |

A worker whose ping is overdue by a tick sends a probe through a third worker that both ends already speak to. If
the echo comes back first, the worker is well and the path is not. So a pause or a busy engine causes no resending.
Messages were already numbered, so the receiver only has to drop those that it has. A worker that is heard the long way
round is not evicted as silent or slow for up to 3.2 s, which is why `silenceMillis` no longer needs raising.

The log has the same paths. A piece that is slow is also appended to another stream, and the first to finish is
named in the manifest (`Scribe`). The manifest has only one stream, so it can still stall.

**Our first version missed half of the stalls.** On 128 workers it took 592 detours in 200 s, and rode out a stall of
960 ms unnoticed, but four stalls of 280 to 500 ms got through in 50 s. It judged a path by the pings' connection. We had
assumed that two connections between the same machines share a fate, and here the tunnel spreads them over two of its own.
It now goes by the receipts on the connection that carries the rounds.

**Stalls began three to four times as often 200 to 300 ms into a snapshot,** when all 128 workers were sending 85 MB to
three log nodes. Workers now take turns at that. Kafka had also put most of the snapshots' replicas on the same three
of six nodes, and `Topic` now spreads them.

The next run (2d980d9, default timeouts and heap, audited) had no stall. Its three minutes had a p99 of 832, 522 and 729 ms, and its
worst second sold 139,000. We made the three changes together, so their gains are not separated.

## Then the machine that hosts the huddle

What was left came and went with the hot event, which the benchmark replaces every 70 s. Its huddle took 1.4 µs for each
request of the batch on one machine, 2.5 on a second and 3.0 on a third, and p99 followed: about 300, 450 and 870 ms. Identical work
cost the workers between 10 and 28% of a core, so these machines differ by more than the factor of two that we had allowed for.

| option | |
| --- | --- |
| move the hot partition to a quick worker | needs a new generation, and again for each hot object. Not built |
| time a drill of arithmetic | we expected it to miss shared caches and sibling threads. Not measured |
| **lend the hot object to the quickest worker, in each batch** | built (`Hosting`, `Fitness`) |

Each worker follows the median time that it works on a round, and bids it along with its report for the plan. The last
host gets a discount, since its code is compiled. A second gain is that a new hot event finds a warm host.
On 36 machines the bids ranged from 0.7 to 1.8 ms. The quickest took the huddle and kept it for all 1,003 batches, at about 1.1 µs
a request. That trial was not audited, and had no run without the change beside it.

## Do detours pay?

`benchmarks/faults/run.py outages --faults stalls --rate 6000 --seconds 24` drops all packets between two of four workers for 0.4 s in every 2 s. One run each, on a busy host:

| | p99 | longest stall |
| --- | --- | --- |
| with detours | 95 ms | 0.05 s |
| `--worker-flag=--set=detourMillis=100000` | 623 ms | 0.60 s |

They also carried the traffic through a lasting cut between two workers, until one was removed after 3.3 s, with a longest stall of 0.2 s. So they stay. What they cost when no path stalls was not measured.
