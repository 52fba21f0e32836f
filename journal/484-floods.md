# Telling a flood from a backlog

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 213000,450000,213000 --seconds 8,8,14 --fault none,none,flood:1750000@3
```

## The problem

[The first flood](results/opening-and-noise.md#a-flood-once) had its buyers wait a median of 1.3 s, and its refusals took 1.4 s. Much of that was the driver: its window of 100,000 was less than the workers held, so calls waited before they were sent, and 87% never were.

The workers had five rules: a count, a lower count once the oldest call had waited 2 s, an estimate from a drain rate, a hand-back after a second without a turn, and a pause before refusing a long post.
Only the counts refused at once. They were too low for a failover, since ten workers at 213,000 fill them in 0.46 s, and far too high for a slow application.
Nothing favoured a retry, so in a flood of five times the capacity every attempt had a chance of a fifth.

## The rule

`QueueLimit` has it: **a worker sheds load once a newcomer would wait clearly longer than the oldest queued call has.** We went through these on paper, and built only the last.

| shed when | what is wrong with it |
| --- | --- |
| the oldest call has waited some time T | At five times the capacity the queue holds 5 T by then, and the door stays shut until it is empty. A stall looks the same. |
| the queue has not been empty for a while (CoDel) | A bulk loader's never is, nor is the one that a failover leaves. |
| the expected wait exceeds T | T must cover a failover, and a flood then leaves T of backlog. That drains only at the difference between capacity and load, which takes 2.5 T. |
| **the expected wait exceeds the oldest call's by 0.5 s** | For a loader the two are equal. A slow rise gets as far as 2.5 s, or three shares of a batch. |

- The expected wait is the calls ahead, at the best rate of the last 4 s in which anything was answered. A worker that answers under an eighth of that is stalled, and queues all that memory allows.
- While it sheds, the queue sinks to 0.1 s. Refused clients retry, and a loader with retries cannot be told from a flood. So shedding ends after 8 s, and a flood that goes on must prove itself again.
- Under 32 queued posts are never a flood. That is as many as one client of ours sends.
- The HTTP threads get a copy of the limit, and refuse a post unparsed. That replaces the pause before a refusal, whose purpose was to spare the parsing.

## The oldest retry first

The flood's own buyers leave when they are refused, but the usual ones retry. At a chance of a fifth, 700,000 of them would be waiting when the flood ends, which is 5 s of work.
So a retry says how long it has waited, and may join a queue that is longer by `1 s × waited / (1 s + waited)`. That is monotonic, so a worker that admits a buyer would admit every earlier one, and bounded, so no claim makes the queue endless.
A dated ID would say the same without a header, but only after parsing.

The clients had a storm of their own: a sender that was refused took the next thousand calls at once, and each refused call came back by its own timer. A sender now keeps a refused batch, and waits out its backoff.

## What was wrong

- With 0.25 s of growth, an opening whose first 100 ms ran at a tenth of the rate was taken for a flood. By ratios it is one, so the first 4,096 calls are exempt for a second.
- The first version added the burst to the allowed growth, and gave retries up to 2 s. That let in over a second of backlog, which the usual buyers alone nearly sustained, since refusing 1.5 million a second takes cores from the same host.
- **The count that we had deleted was also a load balancer.** Clients send evenly, so the slowest worker gathers whatever they have in flight. Its waits grow slowly, which the rule allowed up to 2.5 s, while the others had room.
  After a kill the p99 rose for 5 s, to 2.5 s, where 0.3.1's path was back in 4 s. We found that cause by reading. The three shares are back, but for stalls, and they also bound a burst.
- **Shedding shut the door until the queue was down to 0.1 s.** So a small excess had every call refused for as long as the backlog lasted: an opening had 191,859 retries, and a p99 of 1.4 s. The limit now sinks at a quarter of the rate.
- The order among retries is coarse. Between waits of 1 and 2 s the credit differs by only 170 ms, and a queue that is drained in bursts varies by as much. On four starved cores, where the retries alone matched the capacity, a buyer was overtaken by 2.5 s. So there is no strict bound in time.

These are single runs on a host of 32 cores, with ten workers and the driver.

| | sold a second in the flood | of the peak | never sent | each second's p99 from the flood's start, ms | overtaken by |
| --- | --- | --- | --- | --- | --- |
| 0.3.1, with the driver of then | 303,993 | 85% | 6.7 million | 4,800 over all; back 3 s after the end | 4.6 s |
| the first version (13a7e91e) | 239,207 | 82% | 0 | 938, 1,744, 1,810, 1,769, 1,695; then 1,695, 991, 112 | 1.8 s |
| the same with retries' credit of 1 s (9d0a6d0d) | 243,825 | 86% | not recorded | 888, 1,761, 2,326, 2,080, 2,293; then 1,933, 1,785, 1,343 | 2.5 s |
| the burst no longer added to the growth, on eight workers (af130b7f) | 288,788 | 100% | not recorded | 880, 1,515, 1,392, 970, 843; then 884, 553, 56 | 2.6 s |

The last two refused 7.1 million each, after a median of 4.4 and 2.7 ms, and a p99 of 287 and 197. So the slowest refusals miss the target of 100 ms. We did not find out whether the driver or the workers delay them.
All of these runs came before the three shares and the sinking limit.

## Chains on a cold cluster (P13)

**This is not mended.** The recording check's plan `overload` ran on four cores of a host whose load average was 60 to 120. A walk waited 35 s before this change and 40 s after it, both in the cold spell. Its two warm spells had 22 and 27 s before, and 19 and 24 s after. `smoke` had 29 s before.

No refusal helps there, since 28,800 calls are sent at once. For its first 14 s each worker ran 35 to 50 a second, which is the least window of 32 at about a second each. So we tried a fixed floor for `AdmissionWindow`, on that spell alone.

| the least window | ran a second, from the third to the eighth second | all had run after, s |
| --- | --- | --- |
| 32 | 389, 242, 271 | 30, 32, 32 |
| 256 | 736, 408, 767 | 26, 46, 34 |
| 768 | 1,211 | 34 |

A wider window starts two or three times as fast, and loses it in a tail, as in [page 398](398-disputes-between-hosts.md). We took that for hosts disputing the same objects, and did not look.
In the simulator a floor of 256 passed two known issues of `SlowLoansTest`, the backlog with slow round trips and the thrashing among few objects, and 400 seeds of `simulate faults --races --eager`. It stays out, since the real runs show no gain without a cure for that tail.
