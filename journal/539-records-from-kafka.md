# How do Kafka's records come in, once and in order?

**The problem.** A user's bridge with one call for each record lost their order: 6,702 of 20,000 overtook their key's previous one. Waiting for each reply gave 37 a second on one key, and each ID stayed for good.

| option | |
| --- | --- |
| A call for each record, which the scheduler keeps in order | The engine orders nothing that is in flight together, and the main job would pay for it. Not built |
| An annotation, with a generated workflow and consumers inside the workers | It needs the compiler, the deploy's review, both testkits, and brokers' secrets on every worker. Not built |
| **A parameter of the type `Records`, and a client that feeds it** | Kept. It is plain code over an `Index`, so it means the same compiled and uncompiled, and neither the engine nor any format changes |

One transaction runs up to 1,000 records of a partition, if its stored offset is where the sender believes, and moves that offset. So the command needs no state, group or lease.

A call that fails is halved until one record fails alone. That needs no help from the workflow, and never blames a record for a limit that many pass together. It costs up to twenty calls for each failure. Having the exception name its offset would make that about three.

At first a consumer with no stored offset accepted any. After a restore to before its start, a running command would then have passed over records without a word. Now only a separate call begins a partition.

The log nodes refuse Kafka's own topic of transactions, as they must, so the tests start a plain broker.

## Figures

**The targets of 100,000 a second over many keys, and 5,000 on one, have not been shown.** This is `benchmarks/leaving.py consume --workers 2 --partitions 8 --rate 10000 --seconds 10`, with everything on three cores of a host at a load of over 90. Each time includes the command's start.

| | records a second |
| --- | --- |
| 100,000 on 10,000 keys | 5,816 while cold, 11,792 and 12,738 |
| 25,000 on one key | 4,440, 4,714 and 4,350 |
