# How large a batch should be under overload

## The problem

Offered four times what it could serve, a cluster of 4 workers sold 28,000 to 39,000 a second, against
56,000 when offered 60,000. Its batches had grown from about 600 to the bound of 32,768, with nearly one
re-execution for each request. The guess was that large batches are slower for each request.

## What we tried

`BatchSizer` lets the leader climb towards the batch limit with the best rate while there is a backlog.
One run each: 4 workers, scale 0.01, 8 s at 150,000 requests a second, on a 32-core host with a load of
50 to 70 from other work.

| limit | sold/s | batches |
| --- | --- | --- |
| climbing, first version, which stayed near 32,768 | 26,671 | 9 |
| fixed at 2,048 | 17,704 | 201 |
| climbing, second version | 27,421 | 22 |

The first version searched only when a batch was cut off by the limit. Warm-up had raised the limit so
far that it seldom was. The second lets the limit follow the load down, and also searches when batches
take over 300 ms.

## What we chose

The runs do not support the guess, and the host was too busy for them to refute it. So the limit stays
fixed by default. `--set minBatchLimit=512` turned the search on.

It was later removed, with `BatchSizer`. [Operations](../docs/operations.md#sizing) gives the rule for the limit now.
