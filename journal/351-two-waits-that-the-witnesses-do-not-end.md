# Two waits that the witnesses do not end

[The workers' notes](350-workers-witness-every-reply.md) let the log give up [a torn end](bugs/lognode-9-garbage-after-a-power-loss.md), since no disk has that record either way. We asked whether they also end two other waits. Nothing below was built.

**A log node crashes within a minute of another's falling silent** (`check-6`). **Two of three disks are lost beside a whole one.**

The log could go on in both, and leave it to the workers to refuse if something is missing. But here the missing record may still exist, on the silent node or on a volume that only failed to mount.
Going on begins [a second history](224-two-histories-of-the-log.md), so a wait would become a loss that is merely noticed, and not even that if the workers' disks are empty.

So the word must come before the log goes on. A note holds positions, and a log node knows only offsets, in twelve streams. Workers would have to sync each stream's end, and tell the log nodes while Kafka is down.

To pledge sooner was [tried before](bugs/log-13-restart-while-another-is-down.md#the-trade), and stopped the log whenever a cut moved from one node to another.

One idea for the first wait needs no worker. A node pledges at once, but may take that back by writing a byte on its idle connection, without waiting for an answer.
If the holder sees that connection closed with no byte before, the giver died with its pledge kept. That covers a killed process and not a lost machine, and a proxy that closes connections would forge the proof.
