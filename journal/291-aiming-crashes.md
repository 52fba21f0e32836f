# Aiming crashes at rare paths

```sh
bin/baton simulate faults --races --eager --seeds 1000
bin/baton simulate schedule --races --aimed --seeds 100
```

The fault campaign [seldom met the newest paths](276-third-attempts-on-the-async-scheduler.md), and some of the coverage that tests required held by luck.

## The choice

With `--eager`, a fault seed draws the scheduler's constants, takes early snapshots and drills at once. It also crashes a worker just after some paths are first taken.
The table has the seeds of `--races` in which a crash came after a path, and before a snapshot had made it safe.

| path | drawn constants alone, of 100 | with aimed crashes, of 1,000 |
| --- | --- | --- |
| a paused batch | 2 | 80 |
| a hurried ask | 21 | 460 |
| a chase | 14 | 331 |
| a group that is handed over | 1 | 55 |
| a workflow that gathers | 0 | 16 |
| a remote read | 0 | 29 |
| an early snapshot | not counted | 293 |
| the drill | 12 | 463 |

The test requires five of each. None of those seeds failed, nor did 200 of each of the seven other applications.
A third of the seeds with a budget of 1 KB split a batch's replay, and their test requires a tenth.

`simulate schedule --aimed` does the like. In 1,600 seeds, an object that is pulled down to a lower host met 4 crashes, and 39 once a third of the seeds let objects stay long with their hosts.

## What failed

- **Making four ordinary seeds in thirteen eager.** Then no heavy request met a crash in the short campaign. So eager seeds are run in addition, and replace none.
- **Sealing only each 400 ms, to get batches whose replay must be split.** None was. Five of 450 runs missed the 45 s in which all must be answered. With more time each ended, with no violation, so the pace alone was the cause.
- **Aimed and random crashes together** in `simulate schedule` ended one generation twice, which was a fault of the simulator. An aimed seed now has no random crash.

## Tests for the known issues

These are single runs, in simulated time.

| issue | what was seen |
| --- | --- |
| Abandoned reads | 50 of 60 clients that resend after 2 s have no answer after 30 s, where the work takes 12 s |
| Thrashing | 16 workers with hubs and round trips of 60 ms get 2,000 calls a second. A post waits 7.2 s on average among 1,000 objects, and 1.3 s among 20,000 |
| Long chains | Five workers with round trips of 10 ms get 6,000 chains of 20 links at once. They took 21 s on a fresh cluster. After 6,000 short calls on the hot object, **a quarter of the posts still had no answer after ten minutes** |

That last is no hang. The queue is struck until its requests are overdue. Each is then chased alone, with no looking ahead, at one round trip for a link and six requests a second. It depends on timing: 3 of 8 seeds had a wait of over 30 s. No fix was tried.

Workers of 256 MB that run out of memory still have no such test, nor has the fall in sales when an event opens. Nor have the issues that are only about speed.
