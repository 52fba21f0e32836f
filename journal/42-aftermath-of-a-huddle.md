# When a huddle is not the end

**Superseded.** This is about the first scheduler, which [deferral replaced](62-deferral.md). Its commands work at aed3503.

**To repeat it:** There is no command, since the code behind [the raw output](results/scheduling/aftermath.txt) was not kept.

## The problem

The independent check's arcade has hot objects whose answers decide which object a request uses next. Its batches took 3 to 9 s on
a busy host, such as 8,138 requests in 126 rounds. An earlier check had seen the same in a replay. None of our own profiles does this.

A guess cannot foresee such an object, so the transaction leaves the huddle. When it comes back, every later transaction there runs
again, and some of those then leave. One request in a hundred is enough to make a batch six times dearer.

## The options

One thread played 8 workers on batches of 8,000, with the prefix's size fixed. The figure is the counted work on the critical path for
each request, plus the rounds at the chooser's price of 283 each:

| shape | 8,000 | 2,000 | 500 | 125 |
| --- | --- | --- | --- | --- |
| `FERRY` | 77 | 67 | **40** | 48 |
| `MIXED` | 94 | 82 | **49** | 50 |
| `GUESTS` | 143 | 111 | **50** | 72 |
| `THIRD_HOT`, which seldom leaves | 17 | **15** | 18 | 34 |

No fixed size will do, since checkout wants the whole batch, and a round costs forty times as much on 128 machines. The best size is
near the one at which the repeated work costs what the rounds do. Giving up a bad prefix half way would save about a quarter, by our
estimate, and was not built.

## The choice

`PrefixSizer` now watches the **aftermath**: the work after a prefix's first huddle has run. If twice in a row that is most of the
work, and half as much again as the rounds, the size falls to where the two would balance. It grows back by an eighth each time, and a
new generation inherits it (185808b).

| shape | work for each request, before and after | rounds in a batch | a late batch's path, ms |
| --- | --- | --- | --- |
| `GUESTS` | 145 to 53 | 55 to 246 | 967 to 152 |
| `SPOILED` | 88 to 46 | 45 to 215 | 457 to 133 |
| `MIXED` | 76 to 43 | 180 to 377 | 567 to 230 |
| `FERRY` | 73 to 40 | 158 to 209 | 358 to 125 |
| `LARGE_HOT` | 72 to 45 | 122 to 196 | 314 to 249 |

The path leaves out what the extra rounds cost on a network ([output](results/scheduling/aftermath.txt)). `express`, `pick`,
`stadium`, `transfers`, `chains` and `tpcc` counted the same rounds and work as before.

The first two such batches are still slow, and so is the first replay after every worker has restarted, since nobody remembers the size.
