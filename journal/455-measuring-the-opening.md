# Measuring the opening, noise and floods

```sh
bin/baton bench --opening --workers 10 --scale 0.05 --bulk 100
```

[The results](results/opening-and-noise.md) have every run.

## The problem

Every figure came after a warm-up with real checkouts, which no shop can run. With `--warmup 0` the first measured second sold 25,000 to 33,000, but it followed 2 s of unmeasured traffic, from a cold driver, on open connections.
With a true step it sells **1,000 to 4,000.** No benchmark showed a slow node or a flood either.

## The choices

Only the chosen options were built, so the others have no numbers.

| question | chosen | not chosen |
| --- | --- | --- |
| how the driver gets warm | A small benchmark on a `baton dev` that is thrown away. Its replies are real, for any profile, and it needs no new server. It runs before the cluster starts, so it takes no processor from the idle minutes. | A stub's fixed receipt suits one profile. Traffic to the cluster would warm the cluster. |
| when a sale keeps up | From the first second after which the answers never fall below 95% of the arrivals, both summed from there. | "Each later second reaches 95%" lets one pause across a second's end decide. "The backlog is gone" is what the latencies say already, and came 15 to 30 s later. |
| how noise is made | One shell sends the signals that the driver writes to it, and lets the victim go on when its input ends. | A process for each signal blurs stops of 20 ms. A native call leaves the victim stopped if the driver is killed. |
| what a flood's refused buyers do | They go away, and are sent again after the run, since a 503 may have run and the audit must know. | If they retried, 5 s of flood would last 25 s, and its end could not be timed. A driver that avoids workers which refuse would offer no flood. |
| how overtaking is found | From the first and last arrival among the sales of each 10 ms of the replies' times. That adds up over drivers. | Sorting 12 million positions is exact, but needs every reply kept. |
| what `sell-out` is | A mix, whose every reply is compared with the serial run. | A profile streams, and so runs longer, but its audit cannot tell whether a refusal was right. |
| how two versions get one driver | `--baton DIR` runs the other's `bin/baton`, on its own example. | Copying the driver into an old commit breaks with each renamed class. |

## What was wrong

- **The warm-up ran at the lowest rate of the list.** So `--rate 213000,450000,100 --warmup 30` warmed at 100 a second, and its first run had a median of 3 s. That had been put down to the JIT or to a failover. The warm-up now runs at the first rate.
- **"Any worker" could be the leader or the hot host.** It is now neither.
- **The p99's return was never earlier than the end of the longest stall.** Once stalls are short, a chance gap of 20 ms late in the run would have decided it. That rule is gone: a stall raises the p99 anyway.
- **A deploy's five calm seconds could be those in which it compiled.** The calm must now outlast the work.
- A wrong guess: that noise leaves nothing behind, so that the next run needs no settling. In the baselines the p99 before a noise was up to 565 ms where another noise had just ended, against 110 to 140 when settled. That flatters the ratio, so every fault is now followed by 10 s of traffic.

## What it cannot show

- Which calls needed a victim. The driver does not know the placement, and a post of 100 waits for its slowest.
- A wait under a second at a frozen worker, since the driver gives it that long.
- The p99's return more finely than in whole seconds.
