# Faults on twelve machines

**To repeat it:** `bin/baton bench --urls ... --fault outside@8`, with the flags below. The faults themselves are caused from outside it.

Twelve workers and three log nodes on machines of four cores, at 150,000 requests a second, which is three fifths of their peak. Each fault is a single run of pure checkouts.
[The output](results/speed/faults.txt) has every second.

```sh
bin/baton aot      # on every node
bin/baton bench --urls ... --scale 0.25 --bulk 100 --rate 150000,150000,... --seconds 70 --fault outside@8
```

| fault | target | the longest gap in sales | p99 is normal after |
| --- | --- | --- | --- |
| a worker loses power | 1 s, and then 5 s | **about 1.3 s** | 5 s |
| a worker freezes | 2 s | about 1.3 s | 5 s |
| the leader is cut off one way | 2 s | about 1.4 s | 4 s |
| 20 ms of delay on one worker | 5 s | none | 6 s |
| four workers are cut off | 2 s | **about 3.3 s** | **over 17 s** |
| four workers and a log node are cut off | 2 s | **27 s** | **not within 35 s** |
| every node loses power | 10 s | they served 6.1 s after they were started | **not within 38 s**; the backlog drained at about 210,000 a second |
| one of three zones is cut off, at 100,000 a second | | 2.35 s | 6 s |

Only the last two passed an audit. The run with the first two was stopped by hand. In the other, the log nodes' disks of 8 GB were full after 48 million sales, so the cluster stopped.

## A cut that takes both copies

Cutting off a third of the workers takes the owner and the standby of a tenth of the partitions, and those must come from the log. In our first try that stopped sales for 23 s. The planner gave
such partitions to whoever owned the fewest, so one worker fetched 547 while six others fetched 20 each and waited. **Every survivor now fetches the same number** (`LayoutTest` pins it), and the
same cut took 3.3 s, though with less data in the log.

## What is left

The 27 s had another cause. A worker had returned two minutes earlier, and had not finished building its standbys, since that is paced and every fault starts it again. The leader does not know who
has caught up. It made that worker the owner of 439 partitions, which it then fetched alone: 900 MB, in 25 s. The cure would be for workers to report what their disks hold, and for the planner to treat a standby
that is behind as none. We did not build it.

Either way the time is in proportion to the data, and bases are now rare while the state only grows. **A deployment that must survive the loss of several workers at once in seconds needs zones,** which keep the two copies apart.

## A wrong guess

We first ran the faults 40 s apart. Workers need longer than that to return, so the third cut left four workers, and the fourth left three with 1.5 GB each to fetch: 46 s. No fault in a series is independent of the last.
