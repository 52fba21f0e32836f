# More machines

## The questions

[Sixteen machines](144-the-whole-job-on-sixteen-machines.md) and [the model](259-async-in-large-clusters.md) leave these open, and only machines of those numbers can answer them:

1. **Do 128 machines sell 200,000 a second at a p99 of 200 ms,** as the model says? And is their peak above that of 16, now that the hot event's worker has almost no other work?
2. **With no hot event, what does each doubling from 8 to 32 machines give?**
3. **On 16 of those, does a second kill still stop sales for 10 s,** now that standbys fill from their owners?

## The answers

All are at 3a3cdc42, and passed their audits. [The record](results/speed/machines-0.3.0.txt) has each second.

**128 machines,** with three log nodes of eight cores and `--scale 0.5 --seconds 15 --warmup 50`, sold 201,586, 201,933 and 201,807 at a p99 of 197, 1,663 and 358 ms. The model had said 187.
With 700,000 offered they sold 491,133, where 0.2 reached 248,093. Requests then waited 55 ms for their hosts. With no fault of ours, one worker was replaced as silent and two for a slow network.
Each such change pauses everybody, and more machines have more of them.

**With no hot event,** one overloaded run each of `--profile uniform --scale 0.1 --seconds 8 --warmup 20` sold 145,311 on 8 machines, 189,922 on 16 and 666,000 on 32.
The warm-up was too short for so few cores, and the figure for 16 is under half of what other machines sold with a hot event. We did not find out why, so these ratios prove little.

**Kills,** at 200,000 offered on 16 machines. The hot event's worker stalled sales for 0.68 s, and the p99 took 9 s to recover. New standbys were whole after 9 s, where they had taken 20 to 80.
A worker was then dismissed as slow, and 7 s after that we killed the leader. So 48 partitions came from the log, and sales stopped for 2.3 s, where a second kill had cost about 10.
