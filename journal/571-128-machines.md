# 128 machines

## The questions

The brief asks for 128 workers at scale 1. This engine has run there only for 15 s at half the scale, and before the commit by majority, kept work and shedding. One host cannot give 128 workers cores of their own. So:

1. Do they sell 200,000 a second for 60 s at a p99 of 200 ms?
2. How long does a worker's death then stop sales?
3. Do the workers still stampede the log, [now that they are more patient](562-patience-with-a-silent-log-node.md)?

## The run

One run of 4f3988b5 at its defaults. Workers had four cores, and the three log nodes and the driver eight. **28 workers lost 16 to 59% of their time to other tenants,** and one log node 29%.

```sh
bin/baton bench --urls ... --bulk 100 --scale 1 --in-flight 200000 --warmup 40 --rate 213000,213000,700000 --seconds 60,30,12     # seed 63282676272102
```

| | sold a second | p99 | target |
| --- | --- | --- | --- |
| the minute | **141,848** | 300 to 1,200 ms in each of the first 21 s, and then up to 18 s | 200,000 at 200 ms |
| the next 30 s, with a worker's loss of power in the eleventh | 201,984 | 255 to 520 ms, but for the fault | |
| that fault | nothing for 0.88 s | the longest wait was 4.1 s | |
| overloaded | **178,274** | | 0.3.0 sold 491,133, on other machines |

**The audit passed, and the target is missed.**

## The answers

1. **The cluster has no room to catch up.** In the 21st second one slow worker was dismissed, and sales stopped for about 3 s. The backlog then never drained.
   Under that backlog the leader committed only 21 manifests a second, each in 44 ms, and a request waited 690 ms for its commit. A batch here has about 17 requests, so all are logged inline, and the leader sends them four times.
   That is about 30 MB/s through one noisy machine's tunnel. We think that this bounds the rate, but did not record the leader's machine.
2. **A failover takes 1.6 s,** of which detection took 0.35, reading the control stream 0.37, and the replay 0.32.
3. **No worker asked Kafka to move a stream.** The patience was never seen to run out, and no spool closed.

## An outage of 90 s, which is open

During the audit, the leader dismissed two slow workers. Nobody then won a claim for 90 s. The leader gave up reading the log after 6 s, and the other 126 left because no generation came.
By reading, each worker that is in no generation reads the control stream from the last snapshot, before and after every claim. That held 18,000 audit requests of 100 keys each, so 127 readers would ask one log node for gigabytes.
We did not record that node's traffic, so this is a guess. Workers should take turns to read, or read only the records that concern leaders. It was found after the freeze, and is a known issue.

## Without spools

To test the first answer, the same workers restarted with `commitByMajority=false`, at scale 0.25. They sold 200,000 a second for 33 s, with each second's p99 between 410 and 1,200 ms.
Six slow workers were then dismissed at once, which stopped sales for 3 s. This time the backlog drained, at up to 309,000 a second, which fits the first answer.
**Then the log nodes' disks of 8 GB were full, by our mistake,** so that run has no audit and no peak. We did not repeat it.
