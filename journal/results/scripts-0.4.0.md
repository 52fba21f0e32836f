# The older bug scripts on 0.4.0

Each of these 311 scripts once showed a bug on real processes: `bugs` in 0.2.0, `open` in 0.3.0 and `growth` in 0.3.1. They are not in this repository. A model that wrote none of the product ran them on 0.4.0.

**All 311 hold in their last run, and none showed lost data or a wrong answer.** Most ran only on a commit shortly before the freeze. Five failed in a first run: one was outdated, three ran on starved cores, and one probably met a fault that is since fixed.

| folder | scripts | held at once | held in a later run |
| --- | --- | --- | --- |
| `growth` | 49 | 42 | 7 |
| `open` | 143 | 131 | 12 |
| `bugs` | 119 | 107 | 12 |
| all | 311 | 280 | 31 |

## Method

- **Commits.** A is 3e497c388, 31 commits before the freeze. B is 4f3988b57, the frozen code. 81 scripts ran on B: growth/growth 1, 2, 3; growth/market 3; growth/triage 21; open/check 1, 2, 4, 5, 6; open/fleet 1, 2, 3, 4, 5, 6; open/lognode 7, 8; open/operator 4, 5, 7, 9; open/outside 2, 4, 5, 9, 12, 13, 14; bugs/data 6, 7, 8; bugs/hostile 1, 7, 8, 9, 10, 12, 13, 14, 15, 16, 17, 18; bugs/log 9, 13, 14, 15, 16, 17, 18, 19; bugs/operations 2, 6, 7, 8, 9, 10, 11, 12, 13, 14; bugs/promises 3; bugs/record 1, 3, 4; bugs/recovery 2, 3, 4, 5, 6, 7, 8, 9; bugs/scheduler 5, 6, 7, 8, 9; bugs/values 6, 7. All others ran only on A.
- **The machine was overloaded.** For most runs, two to eight scripts shared six or eight cores, where each asks for four of its own. The host's load was 60 to 340. Builds and tests of others shared the cores during most runs on B, and the full CI during the later ones. So a verdict that turns on time is weak either way, and a race may have been missed.
- **Repeats.** A script was repeated only after an adaptation, or with fewer neighbours. Every run that did not hold is listed below. Only the last runs of `growth-1` and `growth-2` had quiet cores to themselves. After the freeze, scripts on backups and exports were run again, since their reading had changed. Those on rests and cold starts, which also changed, were not.
- **Options.** The build had `baton aot`'s caches. From `lognode-11` on, most log nodes ran with `-XX:TieredStopAtLevel=1` to save processor time. Those of `growth-1` to `growth-3` did not. Workers kept their options.
- **Controls,** which leave the trigger out, held on B for: growth/growth 3; growth/reports 1, 3, 4, 5, 6, 8, 9, 10, 11, 12, 13, 15, 16, 18, 19, 20; growth/triage 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21. Those of `growth-1`, `growth-2` and `reports-2`, `-7`, `-14` and `-17` were not run, nor any in `open` or `bugs`.

## Held only in a later run

| script | runs | why |
| --- | --- | --- |
| growth/growth-1 | could not judge (B); held (B) | At first 91% of the calls took over 50 ms with no noise, beside other jobs. It held on quiet cores. |
| growth/growth-2 | could not judge (B); could not judge (B); held (B) | Beside other jobs, 90% and then 49% of the calls took over 50 ms with no noise. So did 49% on 0.3.1, between those two runs. It held on quiet cores. |
| growth/reports-1 | **failed** (A); held (A) | Nothing committed for 35 s beside seven other scripts. Beside one, the gap was 1 s. |
| growth/reports-2 | **failed** (A); held (A) | Calls stopped for 1.3, 16.7 and 31.8 s beside seven other scripts. Beside one, for 0.2, 0.1 and 0.2 s. |
| growth/reports-7 | could not judge (A); held (A) | Outdated: through a proxy, a command needs `--token-file`. |
| growth/reports-17 | could not judge (A); held (A) | Its certificate lasts 130 s, and the starved start took longer. The pass is weak: the script accepts the mere presence of the metric of expiry. |
| growth/triage-6 | could not judge (A); held (A) | The runner's mistake: it had no network for Maven. |
| open/check-1 | could not judge (A); held (B) | Outdated: the recording check's application had `@RenamedWait`. |
| open/check-2 | could not judge (A); held (B) | Outdated: the recording check's application had `@RenamedWait`. |
| open/check-4 | could not judge (A); held (B) | `baton init` failed beside seven other scripts, and its output was not kept. |
| open/check-6 | could not judge (A); held (B) | Outdated: the recording check's application had `@RenamedWait`. |
| open/clients-11 | could not judge (A); held (A) | Outdated: through a proxy, a command needs `--token-file`. |
| open/lognode-1 | could not judge (A); held (A) | Outdated: the rig took a spool for the control stream. |
| open/outside-2 | could not judge (A); could not judge (B); held (B) | Under qemu a worker cannot tell whose a socket is, and refuses as documented, so it now gets `--open`. In the second run `baton aot` took over 220 s on starved cores. |
| open/outside-7 | could not judge (A); held (A) | Outdated: through a proxy, a command needs `--token-file`. |
| open/outside-10 | **failed** (A); held (A) | Outdated: through a proxy, a command needs `--token-file`. |
| open/reports-1 | could not judge (A); held (A) | Outdated: an admin route needs the secret. |
| open/state-1 | could not judge (A); held (A) | A snapshot came before each of four kills. With `snapshotMillis=6000` the request was replayed. |
| open/state-6 | could not judge (A); held (A) | No answer in 45 s beside three other scripts, with nothing lost. Beside two, the first took 12 s. |
| bugs/data-6 | **failed** (A); held (B) | **Probably a fault of A, since fixed.** Its one worker gave no answer for 20.6 s, which is the length of a rest. The nodes' output was not kept. On B there were two rests, and the worst wait was 1.3 s. 2d3a6bfdf lets a resting worker serve a quiet cluster. |
| bugs/hostile-1 | could not judge (A); held (B) | The longest replay had 127 positions, and it needs 450. With `snapshotMillis=12000` it had 3,552. |
| bugs/hostile-8 | could not judge (B); held (B) | Starved: calls took 1.6 s before the trigger. |
| bugs/hostile-15 | could not judge (B); held (B) | Starved: calls got no answer before the trigger. |
| bugs/operations-9 | could not judge (B); held (B) | Outdated: `--leave-empty` is gone. |
| bugs/recovery-2 | could not judge (A); held (B) | Its long request did not commit within 80 s, beside two other scripts. |
| bugs/recovery-4 | could not judge (B); held (B) | Starved: storing its 8 GB took too long. |
| bugs/recovery-5 | could not judge (B); held (B) | The generation changed, on starved cores. |
| bugs/recovery-6 | could not judge (B); held (B) | The cluster was not calm before the trigger, on starved cores. |
| bugs/recovery-8 | could not judge (B); held (B) | Outdated: it calls `StateKey.encode`, which now takes a partitioner. |
| bugs/scheduler-6 | could not judge (B); held (B) | Starved: no runaway wake reached its limit in 100 s. The unrelated timer went on. |
| bugs/scheduler-7 | **failed** (B); held (B) | A sale waited 18.7 s, where 15 are allowed, with 30 to 50 runnable threads on each core. With fewer neighbours the longest wait was 2.7 s. |

## Adaptations

They are in [the patch](check-0.4.0/scripts.patch), and the model that ran the recording check read and accepted them, but for the one line of `recovery-8`, which nobody else read. No limit was changed. Scripts that run that check's plans used an earlier state of [its patch](check-0.4.0/recording-check.patch), whose judge of silences has since been made stricter.

| change in 0.4.0 | adaptation |
| --- | --- |
| Admin routes need the worker's secret | The rigs read the file that the refusal names, and send it. Commands behind a proxy get `--token-file`. `reports-12` and `reports-19` of `growth` now demand a 200, where a refusal with a true reason was enough |
| A posted jar needs `replaces` | They send `replaces=any`. Without it `guards-3`, `guards-11` and `hostile-11` would pass for the wrong reason |
| Spools are a second topic | The rigs of the log look only at the first. So no script aims damage at a spool, though an emptied or old disk includes one |
| `baton sync` replaces the sample loader | `market-4` loads its odd names into PostgreSQL with that |
| Replays are shorter | `state-1` and `hostile-1` take snapshots less often, so that their replay still happens |
| `--leave-empty` is gone | In `operations-9` the constructor leaves the new field alone |
| Others | `outside-2` gives `--open`, and `recovery-8` a partitioner |

## How `growth` holds

`triage-1` to `triage-5` hold by a refusal of the deploy, and `triage-6` to `triage-8` with the right result. `triage-9` to `triage-13` and `triage-20` are exact, as they must be. `triage-16` and `triage-19` are refused.
With a noisy leader 1.9% of the other calls took over 50 ms, and with a noisy log node 0.4%, where a tenth is allowed. In the 4 s after that node's noise, 27.5% did; the script does not judge that, and the cause is not known.
In `growth-3` the longest silence was 0.5 s. `reports-5` ran on Kubernetes' own controller, and shows only that a new image stops no pod by itself; it does not run `deploy/update-pods`.
The two scripts in `triage/limits` show stated limits, and were not run.
