# One fault harness

**To repeat it:** `sudo benchmarks/faults/run.py brief`, or any [other scenario](../benchmarks/README.md#the-fault-harness).

## The problem

Each independent check had brought a harness of its own. At `646b1275` there were six ways to start a cluster from Python, two
firewalls, and four ways to kill and wipe a node. Five programs started themselves again under `unshare`, and the others imported
`log_trouble.py` through `sys.path`. The build ran none of them, so a renamed flag could break one unseen, and the one judge that
shares no code with Baton could see only the arcade's faults.

## The options

None was measured, since this is a matter of structure.

| option | for | against |
| --- | --- | --- |
| Move everything into `baton faults run` | one language | it would need root, nftables and loop devices, and the arcade's client and judge would be built with the code that they judge |
| Keep only the arcade's schedule, and add the other faults to it | the least code | other times, victims and draws than those behind the journal's findings |
| **Keep the arcade's cluster and judge, and make each earlier schedule a scenario** | every limit and seed stays | each application keeps its client |

We took the third. `benchmarks/faults/run.py` is the one entry point. `harness/cluster.py` starts every cluster, `harness/faults.py` is the
catalogue, and `harness/trial.py` runs a trial and writes `faults.txt`. An application implements its `Application`.

**The clients were not merged.** What a client does is the workload: the arcade's hangs up early, uses wrong tokens and calls the Java
client, and the town's deploys as it goes. One client would have changed all of that.

**`baton faults run` stays, with its ten faults.** It is how a user tests an application of their own, with no root and no Python, and
the seeds in the journal are draws of its Java generators. The harness calls it to record and judge Kestrel (`log-trouble`), calls
`faults check` for the town and the holds, and hands over to it wholly in `requests`.

## The inventory

Paths on the left are those of `646b1275`, under `benchmarks/`. Flags and their defaults are unchanged unless [the differences](#what-differs) say so.

| was | is `run.py` | schedule in `scenarios/` | application |
| --- | --- | --- | --- |
| `faults/arcade/run.py`, `faults.py` | `arcade` | `arcade.py` | `arcade/application.py` |
| `faults/arcade/probes.py`, `controls.py` | `probes`, `controls` | `probes.py` | `arcade/controls.py` |
| `faults/arcade/tools.py prepare`, `drive`, `judge`; `node.py` | `arcade-kit`, `arcade-client`, `arcade-judge`; `node` | | `tools.py` |
| `faults/town/run.py` and then `judge.py` | `town` | `town.py` | `town/application.py` |
| `faults/town/drive.py`, `judge.py` by themselves | `town-client`, `town-judge` | | `town/drive.py`, `town/judge.py` |
| `faults/log_trouble.py` | `log-trouble` | `log_trouble.py` | `kestrel/checkout.py` |
| `faults/outages.py`, `restarts.py`, `replay.py` | `outages`, `restarts`, `replay` | the same names | `bench`, none, `mix` |
| `pending/holds.py`, `cuts.py` | `holds`, `holds --cuts` | `holds.py` | `pending/holds.py` |
| `pending/hostile.py`, `speed.py` | `hostile`, `pending-speed` | `hostile.py`, `pending_speed.py` | `pending/hostile`, `pending/alarms` |
| `pending/cluster.py` | | its cluster is gone | its client is `pending/client.py` |
| `faults run` with `bazaar/gen.py`, `freight/gen.py`, `pending/gen.py` or a profile | `requests bazaar`, `freight`, `timers`, `kestrel`; or as before | in Java, untouched | untouched |
| `faults/LogFailover.java` | untouched; it times the log's Java client, and starts no cluster | | |

### Limits, workloads and seeds

| scenario | cluster | workload | seed | times and limits |
| --- | --- | --- | --- | --- |
| `arcade` | 4 workers, heaps of 1 GB, 4 cores each, TLS; a 3 GB ext4 disk for each node | 5,000 a second, 12,000 unanswered | 1, for the order, victims, damage and requests | rests of 5 s times 0.5 to 1.5; all serve in 150 s; no stall of 5 minutes; `clock-ahead` last |
| `probes` | the same, 2 workers | fixed calls | none | 40 s a call; 15 s for a namesake |
| `town` | 4 workers of 2,000 MB; a 4 GB disk without a journal for each log node; begins restarted | 5,000 a second, 20,000 unanswered; 6 editions, 20 s apart; shapes of 6 s | 1, for the order, victims and requests | 15 s first; rests of 4 s; all serve in 120 s; answers in 150 s |
| `log-trouble` | as the town | checkout, 1,000 a second | drawn and printed by `faults run` | 60 s first; each fault on each log node for 10 s; rests of 15 s; workers serve in 180 s |
| `outages` | 4 workers of 3,000 MB in 3 zones; begins restarted | `bench`, 10,000 a second, scale 0.005, 15 s of warm-up | that of `bench` | runs of 16 s with the fault after 4; a run of rest between |
| `holds` | 3 workers of 1,500 MB; begins restarted with `--cuts` | 8 shoppers, holds of 0.3 to 8 s, trouble with one delivery in five | none | rests of 4 s; workers serve in 180 s after a cut, all in 570 s after the rest; nothing pending after 600 s; two audits |
| `restarts` | 3 workers, heaps of 1 GB | none | none | 5 trials, in a random order of nodes; workers serve in 90 s |
| `replay` | 4 workers of 3,000 MB | a mix of 600,000, flat out | that of `mix` | the second worker is killed after 70% |
| `hostile` | 3 workers of 1,500 MB | nine troubles of up to 100,000 entities, 15 s each | none | innocent work ends in 60 s |
| `pending-speed` | 3 workers of 4,096 MB | 10 million timers, 50,000 due a second, 20 s | none | a kill before and after |
| `requests` | 4 workers | 1,000 a second | drawn and printed, or `--seed`; 1 in each `gen.py` | pauses of 0.3 to 4 s; workers serve in 3 minutes |

### Faults

Each keeps its name in its scenario. The first column is its place in `harness/faults.py`.

| catalogue | `arcade` | `town` | `log-trouble` | `outages` | `holds` |
| --- | --- | --- | --- | --- | --- |
| `kill`, `down` | kill; leave (SIGTERM) | kill, kill-leader, log-kill (2 s); leave (1 s) | | kill | kill; kill a log node |
| `blackout`, or `kill` of all | | blackout, -wipe, -stale | blackout-then-, ragged-blackout-then- | blackout | blackout |
| `frozen` | pause (0.7, 1 or 5 s) | pause, pause-leader, log-pause (4 s) | freeze; -and-freeze (after 6 s) | freeze; zone | freeze (5 s); freeze the log (1 s, then the workers die) |
| `throttle` | | throttle (10 s) | | | |
| `wipe` | wipe | wipe, log-wipe (1 s); wipe-all | | | wipe |
| `old_disks`, `Node.save` | stale (1 or 6 s old) | stale, log-stale (5 s old) | | | keep a disk, which comes back between the audits |
| `cut_power` | power, power-wipe, -stale, -flip | | | | |
| `fill_disks` | full (12 s) | | | | |
| `slow_disk` | | log-slow (12 s, 40 writes a second) | slow, slow-and-freeze (40) | | |
| `Node.damage`, `damage_keys` | flip, zero, truncate, delete; flip-live, flip-index, zero-index (10 s); zero-live, flip-keys (20 s) | | | | |
| `set_clocks` | clock (3 times 4 s); skew (2 hours, 15 s); clock-stale; clock-ahead (30 days, 12 s) | | | | |
| `isolated` | cut (7 s) | isolate, isolate-leader (6 s); split (8 s) | | split, split-majority, zone-split, third, third-and-log, third-and-controller, log, controller | the leader; another worker; the leader and a log node; all workers from the log (8 s each) |
| `parted` | | | cut-between, two-workers-apart, two-workers-from-log, split | leader-from-log; stalls (0.4 s in 2) | |
| `calls_cut` | half-cut (7 s) | log-cut (12 s); cut-from-log (8 s) | cut, cut-some, cut-and-freeze | | the leader from the log; workers from each other |
| `unreachable`, `unplugged` | | half-cut (6 s) | isolate | | |
| `replies_lost`, `replies_lost_from_port` | | | cut-replies | | the log's; the payment server's |
| `unheard` | | | | one-way, one-way-leader, one-way-pair | |
| `delayed` | | | | delay (10 ms each way) | |
| in the scenario | deploy | its client deploys | nothing | | |

The arcade's client and judge (`arcade/client`, `arcade/judge`) and all the applications' Java are untouched.

### What differs

- **Stricter.** A node that stops by itself now fails `town` and `holds`; the town only printed it. `town` waits for the log nodes as well
  as the workers, and judges in the same command. `outages` no longer waits for ever for its first start.
- Clusters that came from `baton cluster up` are now started node by node, with the JVM options and flags that it chose at `646b1275`
  (`sized_like_cluster_up`). That covers 512 MB or more and at most two workers a core, and other sizes are refused. `requests` and the
  long tests still use `cluster up`.
- Every node has `MALLOC_ARENA_MAX=4`, and an old disk is synced once it is put back. Before, only some harnesses did each.
- The leader comes from the workers' output in `holds` and `replay`, and a ragged blackout finds the controller from all three log nodes.
- `holds` copies the kept disk sparsely, and copies it back where it moved it. With `--cuts`, its workers find the application in the log
  after every restart. Its record is `history.ndjson` in `--dir`, in place of `--history`.
- `controls` searches a record from its start if the load ended before the usual place. It used to crash on such a record.
- `replay` counts the opening requests by the text `{"phase":0`, which five mixes used to print with a space. It now counts theirs too.
- `--dir` is optional everywhere, and `--port` is 27000 everywhere.
- New: `brief`; `--app arcade` for `town` and `log-trouble`; and a fault that the machine does not allow is skipped aloud, where the run used to crash.

## How we checked

We ran the old and the new schedules against fake nodes and a fake clock, and compared each signal, copy, wipe, start, clock, draw for damage
and firewall rule, with its time. Events of one instant were compared as a set. There was no difference for `arcade` (537 events) and `town` (376)
with seeds 1, 2 and 41, nor for the faults of `log-trouble` (303), `outages` (266) and `holds --cuts` (111). That left out the two blackouts of
`log-trouble`, `delay`, the kills of `holds`, and the insides of `cut_power` and `slow_disk`. The script needs the old files, and is not kept.

The mixes' generators now share `benchmarks/mixes/traffic.py`. With seeds 1 and 7, thirteen print the same bytes as before, and five
the same but for spaces. The comparison caught one mistake of ours: moving `key=` behind the arguments had swapped two draws in `raffle`.

Then we ran every scenario, most of them shortened, with two or three clusters at once on four cores. [The output](results/one-fault-harness/runs.txt)
has the commands. No judge found a wrong answer.

| run | faults | result |
| --- | --- | --- |
| `brief`, twice | 5 | 198,295 and 186,605 requests passed. It took 149 s, and 388 s beside two other clusters |
| `brief` without the right to mount or to filter | 3, and 2 skipped aloud | passed, in 126 s |
| `controls` | 11 planted | the judge named each rule |
| `arcade` | 9 of 52 | 225,765 passed |
| `town`; with `--app arcade` | all 23; 2 | 109,730 passed; 161,635 passed |
| `log-trouble` | 11 kinds on each log node | 23,781 passed |
| `holds --cuts` | all 16 | both audits, and 58,886 requests, passed |
| `outages` | 7 of 18 | the audits passed |
| `probes` | | all 145 passed |
| `requests bazaar`, `timers` | kill | passed |
| `restarts`, `replay`, `hostile floods`, `pending-speed` | | ran to their ends; `replay` was too short to replay anything |

Not run: the other faults of `arcade`, `outages` and `log-trouble`, `--workers 0`, `holds --urls`, and the tools for several hosts.

**What went wrong.** The controls crashed on two short records that lacked a line which they look for, after the judge had passed them. They now
search the whole record, and `brief` plants only the two errors that need no rare line. `pending-speed sales` hung once, because its forked
processes had inherited the harness's handler of SIGTERM. `brief` has about a minute of faults, but compiling, loading and judging more than
double that. And `sized_like_cluster_up` is a copy: a setting in it was renamed the same day, and had to be followed by hand.
