# The whole job on sixteen machines

## The questions

[The runs so far](142-sixteen-machines.md) were of 8 s, with a twentieth of the buyers. One host cannot answer these, since it has half the cores, no round trips, and one disk and power supply:

1. **Does 200,000 a second hold for 60 s at scale 1, and at what p99?** Which stage sets it?
2. **What do `onsale-long` and a storm of reads get** when each hop takes a millisecond?
3. **What do three zones cost,** 2 ms further apart, and how long does the loss of one stop sales?
4. **Does the main job keep every promise** while separate machines lose power, are cut off and are destroyed?
5. **Do relays and frequent frames help on a real network,** where each packet costs processor time, or only add load?
6. **With a billion objects,** does the sale keep its rate, and how long do a restart and a lost disk take?

## The answers

All are at f06cdfe9, with three log nodes of four cores and a driver of eight. Workers lost 0 to 50% of their time to other tenants. Every run of `bench` passed its audit.
[The record](results/speed/machines-0.3.0.txt) has the first three rows; the raw output of the others was lost with the machines.

| | flags | a second | p99 |
| --- | --- | --- | --- |
| scale 1, three runs | `--rate 214000 --seconds 60 --warmup 45` | 198,889, 201,615 and 201,516 | 1,884, 3,965 and 578 ms |
| the peak | `--scale 0.1 --rate 540000 --seconds 12` | 408,049 | overloaded |
| `onsale-long`, unchecked | `--rate 200000 --warmup 0.6`, ten million requests | 199,198 | 458 ms; the p99.9 was 640 |
| `read-storm`, the worse of two runs | `--scale 0.05 --rate 214000 --seconds 10` | 192,466, and 936,089 reads | 2,089 ms for sales |
| three zones, two runs | `--scale 0.1 --rate 214000 --seconds 20` | 201,261 and 201,493 | 173 and 194 ms |

**The worst machine sets the p99.** At scale 1 the hot event lived on one that lost 28% of its time, and which was dismissed as slow. The runs with zones were the quickest, despite their longer round trips.
A second with no disturbance has a p99 of 110 to 200 ms, of which travel is the largest stage. The tunnel takes over half a core on each worker.

Cutting off one zone, with five workers and a log node, cost about two seconds of sales. The other eleven workers had caught up eight seconds later.

Fewer relays changed nothing, and longer turns [cost a fifth of the peak](282-small-savings-on-hosts-and-shards.md#what-gained-nothing). We had guessed that fewer packets would help.

## Faults

`baton faults run --profile checkout --scale 0.02 --rate 25000 --count 4000000` ran in the three zones. A worker lost power, and then a log node. A zone was cut off, and then three nodes in one direction.
Then every node lost power. Last, a worker and a log node were destroyed, and that log node came back empty. **All five promises held,** in 9,180,578 replies to 4,437,480 requests.

## A billion objects

Loading `--scale 7.2` was half done after four minutes. The machines were then left unattended, and lost before anything was fetched. So that question is open.
