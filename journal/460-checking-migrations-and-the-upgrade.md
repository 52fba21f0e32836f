# Checking migrations and the upgrade

The recording check runs a real cluster under faults, records what clients send and get, and judges that against a twin of the application in Python. It is not part of this repository.
[This patch](results/check-0.4.0/recording-check.patch) brings it up to 0.4.0. Apply it with `patch -p1` in the folder that holds the check's `bugs` and `open`, and copy [the new promises](results/check-0.4.0/PROMISES-0.4.0.md) into `open`.
A model that wrote none of the product made both. [Every run is listed](results/check-before-0.4.0.md).

**Problem.** The check's second application no longer compiled, since `@RenamedWait` is gone. Its twin had waiting runs go on in the new code, and deleted them after 3 s. Nothing in it migrated, or began on an earlier release.

## Keeping it as strict

| option | why not |
| --- | --- |
| Only have the twin keep a run's edition, and keep it for a minute | The first patch. It is right, but an ended run then holds one of 400 keys for a minute, so by arithmetic a quarter as many runs can begin, and most calls meet ended ones. The record also ends before the last deletions, and those that follow keep the cluster from falling still, on which two other verdicts wait. |
| Give the added field a `@Migration`, since the review refused it | Then no plan deploys a plain added field. The refusal was the product's fault, and was mended. |
| Have each of the 400 keys move on every 11 s, and wait at the end until the last run is deleted | Chosen. By the same arithmetic, at the full rate 20 runs begin each second where 21 did, and keys are still used again after a deletion. A record without a deletion cannot be judged. |

The judge used to accept either name of the renamed wait, and now demands the one of the run's own edition. Each log node has its own folder for pins, as on its own machine.
Two things are looser. A change may be repeated at once and to the letter in a record with a deploy, as data.md now allows. And a watch has a minute longer to reach its last result, since the end comes that much later.
No limit of time, and no fault of an older plan, has changed. **Nobody else has read this patch yet.**

## What is new

| plan | does |
| --- | --- |
| `migrating` | Deploys migrations of 8,000 busy entities, of the records in indexes, of pending effects and of waiting runs, between two storms, and cuts the leader's power as the deploy ends. The next deploy deletes the constructors. No migration gives the same result if it runs twice, late or never. |
| `upgrade --earlier BATON` | Rolls forward, back, and forward with kills. Then it raises the version, and deploys the same classes, an edit and the migrations. |
| `reopen --earlier BATON` | Opens what the earlier release stored after a stop and after a power loss, and restores its backup. |

The twin migrates everything at the switch, so any trace of Baton's laziness would show. Every plan now also checks that the feed's changes add up to the state at the first mark after a deploy, and to the last export.
`benchmarks/faults/run.py upgrade-runs EARLIER` is the repository's own upgrade with waiting runs and migrations. **Its judge has not been reached yet,** since its one run met the fault of the feed below.

## What it found

No reply was wrong. Two faults were in the feed, and are mended. Both needed a slow or lagging reader.

- **A waiting run was shown as cancelled.** The feed shows old changes by the newest code. Once a deploy had dropped a version of `run()`, that code read the version's waits as dropped ones.
- **A reader never got past a deploy.** The search after a deploy repeated a line after a fixed amount of work, and a read of the log counted only by its bytes. On busy cores the stream was silent for longer than the reader's 6 s, and each new connection began the search again. It took only 35,000 entities and some hundred deltas.

**The sweep is slow, which is open.** It sends a logged rewrite for every old version of an entity in the base and the deltas, and a deposed leader goes on sweeping beside the new one. About 10,000 busy entities took over 100,000 positions, and the next deploy waited for five minutes and more.

## Wrong guesses

- We blamed the first deploy that waited five minutes on the host's load of 400, since no thread was sweeping. We had looked just after the sweep's end. The second time, two workers were at it.
- Our twin let a run pass a migrated wait in its old code if the condition already held. Baton moves it as it arrives, which is [the design](426-migrations-of-runs.md), and one reading of "or get there later" in runs.md. So `reopen` first broke P2. We changed the twin, and judged the same record again.
- The first `migrating` booked its long runs once, before the deploy. That took two minutes, so only eight runs were left to move. They are now booked until the deploy ends.
- One control moves the end of the record back by 40 s, to before a watch's last change. After the longer wait that was no error, and the judge rightly passed it. It now moves by 110 s.
