# What the fixes of 0.2.1 cost

On one host of 32 cores, in turn with 0.2.0, three times each ([the runs](cost-of-0.2.1.txt)). The table is of 82c2c08a. Three later runs, of 7bfee231, were level with 0.2.0 too.
The medians are level, but one run of the main job was a quarter slower than the others, and left requests unanswered. In one other run of each, sales resumed 0.33 to 0.69 s after a kill under load, against 0.39 to 0.46 s.

| | 0.2.0 | 0.2.1 |
| --- | --- | --- |
| the main job at a twentieth of its size, overloaded: sold a second | 169,817 to 190,159 | 133,325 to 188,379 |
| `onsale`: answers a second | 65,977 to 78,612 | 73,884 to 76,682 |
| a restart of every node, until all serve | 4.6 to 5.4 s | 4.7 to 5.6 s |

On the final code, 3524d4c3, `onsale` gave 67,454 to 69,250 answers a second against 71,322 to 75,038, which is 6% fewer. Restarts took 4.8 to 5.4 s against 4.6 to 5.2 s.
The three commands together took 9% more processor time. The main job's own figures from those runs were not kept.

Single runs showed two larger costs. A round of orders over 160 price lists of 0.4 MB took about 0.06 s, where it took 0.04 s, since batches now count
entities as decoded. Overload with heavy conflict ran at 24,590 requests a second on a busy host, against 33,760.

On four cores of a busy host, a burst of 60,000 calls in posts of 1,500 starts more slowly than with 0.2.0, since posts are now shed and sent again. The longest chain waited
26 to 39 s in four runs, against 25 to 29 s in three ([the runs](../bugs/overload-long-waits.md#posts-that-were-shed-and-resent-at-once)).
