# Whoever waits for a peer watches it

```sh
bin/baton simulate faults --lasting --seeds 2000
```

**The problem.** Pings show that a process lives. A worker with a stalled disk, or behind a path that drops large packets, answers them all, and the cluster waited for it without end.
The fault simulator missed that, since each of its faults ends within ten seconds, and it asks for progress only afterwards. `LastingFaultSimulation` asks for progress while the fault lasts.

| the leader waits for | what watches it |
| --- | --- |
| a roster to arrive | a ping of full size; the count of broken links |
| a restore, a warm-up, a delta or a slice of a base | the member's report of its disk's oldest unfinished step; its trouble with the log |
| a load of the code | the same report, with `stuckMillis` as the limit |
| a member's answer to a plan, or a handover | pings on that path, which no other traffic may use |
| a joiner | its answers to the plan. It also stops asking while its disk is stalled |
| the workers of a cold start | the time since the last new name |

A member that asks the leader for a leave, a deploy, a purge or a rise of the version pings it meanwhile.

## A measure of progress

| option | |
| --- | --- |
| A limit on the restore | One worker may rightly need minutes while the others need nothing, and its successor would start again. |
| The time since the last job ended | Some jobs read any amount from the log, and on a slow link that is no fault of the worker. |
| **The time since the disk's oldest call got on** | The store's steps are bounded, and one measure covers restores, fills, bases and purges. |

Only the last was built. The leader decides, since only it knows whether anybody else is better off. Storage that most workers share may come back, so they get three times as long.

## Large packets

| option | |
| --- | --- |
| A member must confirm the roster within the limit on silence | Its thread may be in a long transaction. Not built. |
| A link that ends two generations accuses an end | It needs two of TCP's timeouts, and the worker passes its probe and returns. It is kept, with a growing ban, for faults that no ping shows. |
| **A ping of full size on the heartbeat connection** | TCP then holds up every later ping, so the fault becomes a plain cut, and the rules for cuts choose whom to leave out. No busy thread can fail it. |

A cut of the first port alone is made plain likewise: no pings or pongs go to a worker while connections to that port keep timing out.

**What the simulation corrected.**

- The padded ping first went on both connections. Where only the first port dropped large packets, it stopped a cluster that had been serving.
- Breaks were first counted by generation. A leader that could send no roster then tied with each of its children, and expelled them all. They are now counted by link.
- That leader stepped down and won the next claim, since the others were still waiting for it. It now holds back for ten seconds.
- One that held back could already have a claim in the log, and the others then waited for it to lead. It now tells them that it will not.
- A joiner's padded probe kept it out for as long as an idle member's bad path went unnoticed. So watched links also get such a ping every ten seconds.

**What is left.** A leader on a bad path that finds itself alone serves alone, and keeps the healthy workers out, as one that is wholly cut off does.
A joiner that is slow but gets on still holds up the other joiners of its plan. A worker whose own thread is blocked by its disk is replaced only after `stuckMillis`.

**Cost.** 20 kB on each watched link every ten seconds and as a generation begins, and on every link in use while one is falling silent. No time was measured.
