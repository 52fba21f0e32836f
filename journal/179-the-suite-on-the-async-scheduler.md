# The whole suite on the async scheduler

**To repeat it:** `BATON_SCHEDULER=async bin/test -Dbaton.long=true`. The variable makes that scheduler the default of any command, script or test, and of their child processes.

## The problem

[The async scheduler](121-the-async-scheduler.md) passed its own campaigns, whose entities are tiny. Everything else that the project knows about bad cases was in tests that ran only on rounds, and would have been deleted with them.

## The options

| option | why not, or why |
| --- | --- |
| Patch the default in a scratch copy | It reaches the tests of whole workers, but CI cannot do it, and the scheduler's own tests drive the round scheduler directly |
| Write those tests again for the new scheduler | Their authors would choose bounds that it meets |
| **One interface for both simulators (`SchedulerSimulator`), and a variable for the default** | The same applications and bounds judge both. `@RoundsOnly` marks the tests of a mechanism that will go |

Only the third was built. `bin/test` runs the simulator's scenarios, the scheduler's tests and four classes of real processes a second time with the variable.

## What it found

Every test of real processes passed at once. We had expected the opposite: that the routes which compare positions would fail, and the simulated tests pass.

| test | what happened | now |
| --- | --- | --- |
| Entities of 1 MB on workers with a tiny budget | A request aborted that rounds commit | A budget under 1 MB aborts nothing |
| One value stored in a few entities again and again | It aborted, since growth was counted as size | Fixed |
| A request that only one large worker can hold | It aborted on whichever worker hosted it | The slow host passes it to the largest worker's, which also coordinates the replay. A 503, as under rounds, would not do: the retry goes to the same host |
| Large replies, fresh or stored, while the log stalls | Nothing bounded them | [Bounded by bytes](185-memory-at-hosts.md) |
| Entities that are small when stored and large when decoded | 192 were alive where 40 may be | Likewise |
| 144 workers | Each had a connection to every other | `PacketRelay` sends by row and column |
| A worker 200 ms away during a replay | It spoke only to the leader, and so had too few round trips to be blamed | Members ping three peers while a replay advances |
| A slow log node | Appends were not hedged | Both schedulers use `HedgedAppends` |

Two more were found by reading. A dry run of a deploy waited for a snapshot at the settled position, which may lie below an acknowledged reply; it now waits for the highest committed batch.
Exports, lists, backups and purges already waited for all that was given out, and a mark never names a position above a snapshot.
And each reservation skipped 65,536 positions, of which a restored cluster may use a million a second. It now skips 1,024, plus as many as requests have used since the last one, up to 65,536.

## On real processes

These ran on four cores of a host whose load was 60 to 150, at several commits of the day, so no time here is a figure.

- The fault scenarios `brief`, `dev-power`, `requests kestrel`, `holds`, `runs` and `runs-and-indexes` passed. Only the last had the replay side by side. The others were not run.
- A judge that knows only the contract passed `onsale`, `onsale-with-reports`, `exchange`, `raffle`, `shop`, `social`, `festival` and `hot-buyers`, each with 20,000 requests and nine kinds of fault. Many of the faults came after the load.
  With three clusters on those cores, `shop` had a median wait of 61 s. Side by side and without faults, it had 14 s under rounds and 17 s under async.
- `benchmarks/storm.py` killed a worker with 1,509,605 continuations in flight, and each of 2.4 million requests took effect once. A first try, with smaller heaps, stopped admitting at 1.18 million in flight, and was given up.
- `chains` spread its returns evenly: 5,407 to 5,496 on each of four workers. A request of `loops-100` sent 28 continuations of 1,251 bytes in all, and one of `loops-1000` 29 of 1,299, since a traveller stops after 32 hops and its objects are then brought to a host.

As the code changed, 1,650 fresh seeds of `simulate schedule` and 460 of `simulate faults` passed, and none failed.

## Tests that differ between the two

- `ExpiryTest` compares a reply with the log once its position is settled, and requires that it is committed at once.
- One test of `ReplayTest` needs a snapshot to fall within a batch. Five workers made batches of two calls, so it passed or failed by luck. Under async its first run has one worker.
- Where a bound was "in one batch", it is now what is made while the log stalls, or what is lent and not yet used.
- Rounds merge identical reads of one batch into one run. The async scheduler does not, so that test has no counterpart.
