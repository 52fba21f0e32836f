# A slow cluster that stayed slow, and large replies

```sh
journal/prototypes/model/run.sh @loops 12000 -Dscale=0.05 -Dclients=20
```

The gains on this page are single runs of [the model](244-why-hot-events-collapsed.md).

## A backlog on cold workers

Nine cold workers on eight cores served the promise check's 28,800 conflicting calls at 740 a second, and one waited 38.8 s, where 30 are allowed.
Those calls walk at random among 8,000 purses. At that rate each purse is used every few seconds, and a host sent it home after 1.5 to 3 s. So in the model the misses never ceased, and they kept the rate low.

Now an object of a class that `Keeping` keeps may stay idle for 12 s, as a copy does. The model ran 30,000 such calls on nine workers, with links of 25 ms and CPU at ten times its cost.

| | seconds until all were sent | misses in 100 requests, in the last tenth |
| --- | --- | --- |
| before | 74 | 28 |
| **a longer stay** | 28 | 0.03 |
| the same, without convoys | 25 | 0.07 |
| the same, and overdue after 60 strikes in place of 18 | 32 | 0.53 |

We first suspected the admission window, and unfairness between origins. We changed neither.

## Large replies

In `loops`, the host was 53% busy, and there were 182 batches in 182 manifests. One batch filled the 2 MB that a host may have of unsettled replies, and the host then waited for its commit.
A higher limit would cost memory at origins, so we did not try it. A batch now ends at a quarter of the limit, and the next runs while it commits. 12,000 requests took 5.5 s in place of 6.8, with the host 88% busy in place of 71%.

## What is left

These are answers a second on a quiet host, in one run each, before either change.

| | 0.2.1 | f06cdfe9 |
| --- | --- | --- |
| `tpcc` | 54,958 | 86,376 |
| `provenance` | 37,637 | 42,257 |
| `loops` | 1,669 | 1,509 |
| `raffle-long` | 12,749 | 11,302 |
| `signup` | 154,955 | 129,913 |

`signup` [pays for stack traces](246-gathering.md#what-is-left). Overriding `fillInStackTrace` in `NotFound` and `AlreadyExists` would change their default serial version, which stored exceptions may depend on. We did not build it.
