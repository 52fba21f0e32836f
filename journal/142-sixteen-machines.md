# The async scheduler on sixteen machines

## The question

One host of 32 cores sells [326,000 a second](141-both-schedulers-on-one-host.md) with 24 cores busy, and its messages take microseconds. So it cannot say whether more machines sell more,
nor what a sale waits for when each of its ten messages takes a millisecond. Under rounds, 16 machines sold no more than one host.

**With 16 workers of four cores, what is the peak, what is the p99 at 200,000 a second, and which thread or link sets each?** Sixteen is the size that the targets and the prototypes' figures name.
