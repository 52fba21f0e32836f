# 640. A send waits for no backlog

`bin/test engine` runs `NotedSendsTest`, which has the rule.

**The problem.** A pending effect is part of its sender's stored form, so the worker that delivers it must decode all of that sender to find it. At 8,192 effects a tick, a worker got through 330,000 ÷ the backlog sends a second, in one line for all classes. Ten shops that sent 300 a second to a receiver that hung [delayed unrelated charges by over a minute](bugs/core-1-a-backlog-holds-up-other-effects.md).

Only the last option was built. The others fell by reasoning.

| option | why not |
| --- | --- |
| A line for each class | The class of a send is known only after the decoding. |
| Put the new effects after the stored form, beside the summary | A send would cost only what is new. But it changes stored bytes and digests, and the transaction would still write the whole entity. |
| A line for each size of sender | A shop's own charge would wait for a round of all large senders, which grows with the whole backlog. |
| A pause after each decoding, in proportion to it | It delays a large sender's effects on an idle worker too. |
| **Charge the line only for new effects, and merge large senders' sends once a tick is full** | Chosen. |

A decoding for a send follows a write of that entity, which cost about as much. So it needs no budget to stay in proportion, and the budget only decides when merging is worth a delay.

**Result.** One run on four cores, with 36,000 sales in two minutes: the longest wait of a charge was 0.1 s, and the median sale took 16 to 64 ms after the first ten seconds. Before, a charge waited over 60 s and sales took 20 to 70 ms.

**What is left.** A sale still costs in proportion to its shop's backlog, and the backlog counts towards the entity's 16 MB: after 150,000 receipts a shop's sales aborted with `LimitExceeded`, and a heap of 256 MB ran out after 55,000, as it does in 0.4.0. After a change of generation, effects of old senders are found by a sweep, which reads about 80,000 a second whatever their class.
