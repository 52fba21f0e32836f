# The last check of 0.4.0

A model that wrote none of the product made it. [Page 460](../460-checking-migrations-and-the-upgrade.md) describes the recording check. [The first](check-before-0.4.0.md), [second](check-second-before-0.4.0.md) and [third](check-third-before-0.4.0.md) checks are listed apart.

**Every plan has run on the code of 0.4.0. No reply, export or restore was wrong, and Baton lost nothing that it had acknowledged.**
Two limits of time are broken by the product: a takeover can wait for one missing log node although no process has died (P65), and calls wait over 30 s under overload (P13). **So `default` has not passed whole on the frozen code, in three runs.**

## Method

Every run is listed, in the order of their ends. Each had a new seed, the caches of `baton aot` and four cores. Some shared those while an earlier run wound down, and the host was overloaded throughout, so no time here is a figure.
The load is that of the 32 cores at a run's start and end. The earlier release is 5fcdb458, and the product was frozen at 4f3988b5.

Plans had `--streamed` unless they are marked *plain*. *Forced* stands for `minBytesBetweenBases=300000`, `layerMillis=1000` and `minPipelinedBytes=1`.
[The list of promises](check-0.4.0/PROMISES-0.4.0.md) now ends at P455. [The patch](check-0.4.0/recording-check.patch) has these changes, and no limit of time has changed. A second model read and accepted the first five.

| change | why |
| --- | --- |
| In `unwitnessed`, an empty worker that waits alone must say `awaiting workers` | The plan wanted the refusal of a worker that it never starts. A new second round starts that one 10 s late, and demands its refusal, and 55 s without an answer |
| In `table`, a slow worker may rest instead of being dismissed, within the same 45 s | It must then fail `/readyz`, and get its work back |
| Views of the feed are compared without an immediate repeat of a mark or a change, in a stretch with a deploy | data.md allows that |
| A backup counts up to the later position that it names when no worker runs | data.md allows that too |
| The plan `orphaned` | It provokes such a backup, restores it to its end, and compares that with the twin |
| The plan `trusted` | Three times, two log disks are lost and an operator trusts the third. No plan had that procedure |
| The plan `chilled` | It is only the cold start of `default`, to compare two releases |
| A window in which no new call was answered counts as silent throughout | **The judge had passed 68054,** since a late reply to an earlier batch cut its silence to 41.5 s. We judged it and 68004 again. Only 68045 had another such window |
| Each SeaweedFS has its own `/tmp`, and `layers.py` makes a folder that a worker has not yet made | See 68009 and 68014 |

## Runs before the freeze

| commit | plan | seed | load | request IDs | held | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 3e497c38 | unwitnessed | 67003 | 73, 292 | 551 | 74 | **broken:** P182, by the check's fault. Nothing was served |
| 3e497c38 | destroyed | 67002 | 73, 149 | 2,814 | 78 | nothing broken |
| 3e497c38 | instant | 67001 | 73, 156 | 1,015 | 76 | nothing broken |
| 3e497c38 | beyond | 67004 | 292, 134 | 2,073 | 41 | nothing broken. It served four times, and waited for an operator after two empty disks |
| 3e497c38 | lonely, plain | 67006 | 156, 130 | 14,090 | 51 | nothing broken |
| 3e497c38 | wipe | 67007 | 134, 131 | 2,747 | 51 | nothing broken |
| 3e497c38 | minority | 67009 | 131, 161 | 1,944 | 49 | nothing broken |
| 3e497c38 | trimmed | 67008 | 130, 207 | 31,605 | 89 | nothing broken |
| 3e497c38 | fleeting | 67011 | 161, 192 | 15,231 | 91 | nothing broken |
| 3e497c38 | tempest | 67005 | 149, 186 | 20,293 | 90 | nothing broken |
| 3e497c38 | zones | 67012 | 182, 108 | 4,360 | 64 | nothing broken |
| 3e497c38 | expiry, plain | 67013 | 179, 108 | 37,735 | 59 | nothing broken |
| 3e497c38 | moves | 67010 | 161, 110 | 36,889 | 88 | nothing broken |
| 3e497c38 | logs | 67014 | 120, 135 | 61,867 | 53 | nothing broken |
| 3e497c38 | reopen, plain | 67025 | 108, 171 | 69,035 | 91 | nothing broken |
| 3dfaa310 | silence | 67015 | 158, 194 | 3,850 | 79 | nothing broken |
| 3e497c38 | migrating | 67028 | 135, 264 | 60,507 | 92 | nothing broken |
| 3dfaa310 | ring, plain | 67016 | 173, 250 | 21,764 | 75 | nothing broken |
| 3dfaa310 | unwiped | 67020 | 209, 193 | 1,519 | 50 | nothing broken |
| 3e497c38 | upgrade | 67027 | 108, 188 | 192,281 | 88 | nothing broken. Its export passed at the third try |
| 3dfaa310 | table | 67019 | 194, 215 | 49,275 | 71 | nothing broken |
| 3dfaa310 | provider | 67017 | 178, 210 | 14,060 | 87 | nothing broken |
| 3dfaa310 | strained | 67018 | 194, 242 | 17,973 | 87 | nothing broken |
| 3dfaa310 | uncallable | 67021 | 193, 236 | 7,720 | 76 | nothing broken |
| 3dfaa310 | busy, plain | 67023 | 210, 180 | 2,625 | 51 | nothing broken |
| 3dfaa310 | ballast | 67022 | 179, 190 | 47,050 | 58 | nothing broken |
| 3dfaa310 | unwitnessed | 67026 | 180, 136 | 1,971 | 77 | nothing broken |
| 8efc6a1d | `layers.py` | 67041 | 179, 175 | | | nothing broken |
| 8efc6a1d | `layers.py`, bucket | 67040 | 159, 179 | | | nothing broken |
| 3dfaa310 | wide | 67024 | 215, 274 | 365,676 | 62 | **broken:** P13, P88 and P92 |

The first 25 of these seeds were refused once before any node started, since `nft` was not installed yet.

## Runs on the frozen code

| commit | plan | seed | load | request IDs | held | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 4f3988b5 | migrating | 68004 | 175, 195 | 21,199 | 70 | **broken:** P8, and the run stopped early. A storm emptied two log disks at once |
| 4f3988b5 | storm | 68005 | 179, 295 | 14,678 | 60 | nothing broken |
| 4f3988b5 | upgrade | 68003 | 131, 225 | 134,417 | 88 | nothing broken |
| 4f3988b5 | wide | 68018 | 195, 235 | 31,205 | 68 | **broken:** P13 |
| 4f3988b5 | default | 68002 | 131, 188 | 138,363 | 83 | **broken:** P13, and P92 by the check's fault |
| 4f3988b5 | failovers, bucket, forced | 68006 | 295, 274 | 74,982 | 89 | nothing broken |
| 4f3988b5 | orphaned, plain | 68044 | 274, 340 | 6,530 | 58 | nothing broken |
| 4f3988b5 | `upgrade-runs` | 68001 | 131, 314 | 319,079 | 19 | nothing broken: forward, back and forward with 39 faults, the raise, and the migrations |
| 4f3988b5 | overload | 68007 | 188, 329 | 347,263 | 53 | **broken:** P13 |
| 4f3988b5 | chilled, plain | 68048 | 340, 238 | 27,733 | 46 | **broken:** P13, after 48 s |
| 5fcdb458 | chilled, plain | 68047 | 329, 238 | 27,816 | 45 | **broken:** P13, after 71 s |
| 4f3988b5 | reopen | 68008 | 235, 219 | 80,692 | 91 | **broken:** P88, probably by the check's fault |
| 4f3988b5 | migrating | 68042 | 225, 221 | 65,289 | 92 | nothing broken |
| 4f3988b5 | trusted, plain | 68043 | 238, 180 | 3,740 | 76 | nothing broken |
| 4f3988b5 | mayhem, bucket, forced | 68009 | 274, 156 | 27,903 | 81 | **broken:** P90, and with it P77, P79, P151 and P168. Our bucket had lost two files |
| 4f3988b5 | rolling | 68010 | 314, 156 | 28,925 | 85 | nothing broken |
| 4f3988b5 | spools | 68011 | 221, 156 | 9,513 | 79 | nothing broken |
| 4f3988b5 | smoke, plain | 68012 | 156, 135 | 84,183 | 68 | **broken:** P13 |
| 4f3988b5 | reopen | 68051 | 219, 123 | 62,459 | 92 | nothing broken |
| 4f3988b5 | `layers.py`, bucket | 68014 | 123, 230 | | | **could not judge:** the script failed on the folder of a worker that had not yet started |
| 4f3988b5 | mayhem, bucket, forced | 68052 | 169, 142 | 22,391 | 93 | nothing broken |
| 4f3988b5 | default, plain | 68045 | 180, 110 | 158,808 | 80 | **broken:** P13, and P8, P50 and P62 by one silence of 61 s |
| 4f3988b5 | sampler, plain | 68013 | 135, 116 | 13,683 | 90 | nothing broken |
| 4f3988b5 | rehearsing | 68016 | 230, 138 | 24,680 | 53 | nothing broken |
| 4f3988b5 | cold | 68017 | 116, 172 | 29,198 | 76 | **broken:** P13 |
| 4f3988b5 | `layers.py`, bucket | 68053 | 110, 96 | | | nothing broken |
| 4f3988b5 | `layers.py` | 68015 | 133, 70 | | | nothing broken |
| 4f3988b5 | minority, plain | 68023 | 70, 64 | 3,282 | 48 | nothing broken |
| 4f3988b5 | instant, plain | 68025 | 64, 69 | 1,454 | 76 | nothing broken |
| 4f3988b5 | default | 68054 | 96, 67 | 166,566 | 84 | **broken:** P65 |
| 4f3988b5 | table | 68021 | 56, 59 | 114,631 | 71 | nothing broken |
| 4f3988b5 | lonely | 68034 | 59, 51 | 16,978 | 52 | nothing broken |
| 4f3988b5 | wipe, plain | 68035 | 47, 43 | 2,705 | 50 | nothing broken |
| 4f3988b5 | trimmed, bucket | 68020 | 67, 46 | 77,331 | 90 | nothing broken |
| 4f3988b5 | unwiped, plain | 68041 | 51, 39 | 16,866 | 50 | nothing broken |

The two `chilled` runs ran side by side.

## The breaks

- **P65 in 68054 is the product's, and open.** Quick splits made Kafka fence two log nodes for a moment, which closed their spools. The third was then cut off, and the leader stepped down. No successor could show that it had the last manifests, so nothing was answered for 50 s, until the cut healed.
  Every process was alive, and two log nodes were connected. guarantees.md admitted this wait only after a leader's death. 0.3.1 has no spools, and so no such wait. It was found after the freeze, so only the manual has changed. [The nodes' output](check-0.4.0/stall-68054.txt) is kept.
- **P13 is the product's, and open.** With 28,800 or more calls at once on four cores, chains and plain sales waited 35 to 72 s, where 30 are allowed. The check stops counting at 72 s. Side by side, 5fcdb458 waited 71 s and the frozen code 48 s, so that one pair shows no regression.
- **P92 in 67024 was the product's.** Beside nine loaded workers, a backup copied about 0.1 MB a second, and the check ended it after 150 s, eight times. We cut its last four tries short. That commit fetched one part at a time. With c7ef4593, which reads ahead, the smaller backup of 68018 passed at its first try.
- **P92 in 68002 was the check's, as far as we can tell.** A backup began just after all workers had died, and printed 208489, where 208491 was acknowledged. data.md says that it then holds more, and says so, but the check had not kept that message or that backup. 68044 provoked the same, and its restore had every acknowledged request.
- **P88 in 67024 was the check's.** After a deploy, the feed of changes repeats its mark while it searches, and the feed of replies does not. We read that stretch again, and one repeated mark was the only difference. 68008 began before the check was mended, and has 24 such marks, but we could not read its feed again.
- **The silence in 68045** followed two power losses of all nodes, and 60 s are allowed. Our planted errors were being judged on its cores. The log nodes took 17 to 19 s to start, and every step of the recovery followed slowly, with no stall. In 68002 and 68054 the same faults held.
- **68004 met a documented limit.** Its storm emptied two log disks in one moment, so the log waited for `baton trust-disk`, and said so. The 4,783 replies after the feed's last mark were not replayed. The plan then ran on a new seed.
- **68009 was our mistake.** Its SeaweedFS had the same ports as that of 68006, so they shared their sockets in `/tmp`, and it lost two files that it had acknowledged. `curl` could not read them either. Each now has its own `/tmp`.
  Baton named the missing file and went on serving. Exports failed, and the feed stopped at the next deploy, from which the other breaks follow. **No base or layer was committed for seven minutes,** while the workers kept trying to read the second file, which by its name belonged to an unfinished base. We did not look into that.
- **P182 in 67003** is the first change in the table above.

## Planted errors

| record | found | the others |
| --- | --- | --- |
| smoke 68012 | 30 of 30 | |
| sampler 68013 | 22 of 23 | One had no line to change, here or in 68010. It was found in 68003 |
| migrating 68042 | 5 of 6 | One fell before the migration's deploy, and so broke another promise than the one that it was meant for |

## What else was found

- **An export failed with `No worker takes snapshots` while one committed every second** (67027). By our reading, its 15 s began before the first read of the control stream, which took longer on starved cores. The frozen code starts them after that read.
- **A list got no answer in nine tries of 20 s** (67005 and 67027, with no bucket). It fetched each part of every delta by itself, and went on after its client had left. c7ef4593 reads ahead. On the frozen code no list with a sound bucket failed, but those had their cores to themselves.
- **A misspelt field of a Kafka record committed as null,** once unknown fields were ignored. We saw that in the code. 4e7ec65b, the one change to the product after the freeze, mends it. We read that too, and no plan has a consumer.
- We read the rest of the product's changes since e30bc0bd, and found no fault: rests in a quiet cluster, the wait at a cold start, patience with a log node, the bucket's grace, reading ahead, the bound on watches, the consumer's query, and the leader that stays out.

**Not run.** Sixteen plans ran only before the freeze: `ballast`, `beyond`, `busy`, `destroyed`, `expiry`, `fleeting`, `logs`, `moves`, `provider`, `ring`, `silence`, `strained`, `tempest`, `uncallable`, `unwitnessed` and `zones`.
So they lacked reading ahead, the bucket's grace, the wait at a cold start and the leader that stays out. Those of 3e497c38 also lacked the change to rests.
No plan judges `--processes`, signed-in users, webhooks, histories, SQL, consumers, a copy beside a bucket, or a store that is slow to open or larger than memory. The plans that destroy log disks had few requests, since their faults come early.

## The tests that changed since e30bc0bd

| test | change | judgement |
| --- | --- | --- |
| The hostel's judge, P116 | A short wait is excused if it lasted 1 s, at the very worker that was leaving | The test was wrong. As strict as runs.md, and a new control has another worker leave. Accepted |
| The fault harness | A resting worker counts as serving if it takes calls | The test was wrong, since a rest may last 15 minutes. **It no longer notices a rest that never ends,** which `RestTest` and the plan `table` do. Accepted |
| `SchedulerPlantedBugsTest` | Four shards, and 400 seeds for layers again, not 1,000 | Stricter |
| `scheduler-bugs.txt`, `LayerTrials` | Two bugs moved with their code. A new bug and a new rule are for the bucket's grace | Stricter |
| `RestTest` | It asserts a refusal in a busy cluster, and room in a quiet one | It follows a rule that changed on purpose, and has one more assertion |
| `RehearsalTest` | `slownessMillis` keeps its workers from resting | The same assertions. It is no fault test. Accepted |
| `WorkerEndpoint` | A `GET` is sent again after a 503, as calls were | **Looser,** since no test sees a stray 503 through it now. None asserted that. Accepted |
| `LayeredStateTest` | The trims overtake a reader at five stages, not one | Stricter |
| `ConsumeTest` | One record has an unknown field, and a new case follows a restore | It follows a rule that changed on purpose |
| `bin/run_tests.py` | Eight lanes, not ten | No deadline changes. Tests meet less accidental starvation |
| `CompatibilityTest` | It also opens what 0.4.0 stored | Stricter. The older releases' assertions are the same |

We also read the changes that let the scripts of older bugs run on 0.4.0. Each keeps its trigger and its verdict.
