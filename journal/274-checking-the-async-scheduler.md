# Checking the promises under the async scheduler

Since [the last check](223-a-storm-that-took-every-copy.md), the scheduler, the commit, failover and snapshots have changed, and rounds have been deleted.
A model that wrote none of that ran [the independent check](results/promise-checks/README.md), and added P165 to P181, L23 and L24 to `benchmarks/faults/promises.md`.

## The runs

Every run is listed, in order. Each had a seed drawn at random, and a fresh build of the newest commit. They ran one at a time on eight cores of a host of 32, whose load was 38 to 137, so no time here is a figure.
In each, every worker's `baton_hosted_requests_total` was above zero, which shows that the async scheduler ran. "Held" counts promises; a plan does not check the others.

| commit | plan | seed | watchers | request IDs | kills and power losses | longest silence | held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6474001d | [default](results/promise-checks/default-45113.txt) | 45113 | no | 429,820 | 24 | 33.7 s | 76 | none |
| cdcdc9f6 | [storm](results/promise-checks/storm-31088.txt) | 31088 | no | 75,908 | 38 | 0.2 s | 52 | none |
| 7a0cb972 | [lonely](results/promise-checks/lonely-39783.txt) | 39783 | no | 16,057 | 2 | 6.9 s | 44 | none |
| 6ff8b61b | [minority](results/promise-checks/minority-42065.txt) | 42065 | no | 10,072 | 0 | 0.3 s | 43 | none |
| cf1dc291 | [storm](results/promise-checks/storm-60247.txt) | 60247 | yes | 166,070 | 39 | 1.1 s | 56 | none |
| d6701adb | [ballast](results/promise-checks/ballast-31927.txt) | 31927 | yes | 135,914 | 5 | 14.2 s | 56 | none |
| 0807531e | [table](results/promise-checks/table-60560.txt) | 60560 | yes | 198,561 | 5 | 7.2 s | 69 | none |
| cf4b0009 | [storm](results/promise-checks/storm-53892.txt) | 53892 | yes | 30,034 | 37 | 1.1 s | 56 | none |
| 1b558880 | [default](results/promise-checks/default-56316.txt) | 56316 | yes | 284,961 | 21 | 34.4 s | 80 | none |

The check read nothing that has gone, so no part of it was replaced. A storm's silence is measured only once its faults have ended.
`lonely` and `minority` drew no endless loop, so they did not check P19.

P11 and P13 [broke on shared cores last time](222-checking-both-schedulers.md#the-runs). In `default` 45113 the cold cluster was silent for 0.5 s, and a chain waited 14 s. In 56316 a walk waited 20 s, and that spell ran 921 requests a second against 3,294; we did not find out why. Neither run undoes the failures on fewer cores.

The plans `smoke`, `zones`, `wide`, `busy`, `overload`, `logs`, `expiry`, `wipe`, `unwiped`, `beyond` and `rolling` did not run, for lack of time. No cluster had over five workers, so none reached what only large ones do.

## Watchers

Each worker has five watches open throughout: a hot object, a busy one, a quiet one, one that comes and goes, and a chain over eight. Every 0.3 s a newcomer joins one of them for a single event.
The judge compares each event with the serial run. A first event must be fresh, and a later one must differ and be no older. At the end each watch must be open, and show the final result.
A run waits 16 s longer for that. Its plan, its limits and its other clients are the same. The watchers speak HTTP, so they do not test the two clients.

In `storm` 60247, a watch of the hot object often sent nothing for 3 to 5 s while its worker answered other reads. The likely cause is that a watch pauses for three times as long as its last read took, up to 5 s, and a read that waits through a failover looks slow. The manual allows that.

## Can the judge still fail?

We planted errors in the record of `storm` 60247, and the judge [found 29 of 31](results/promise-checks/controls-60247.txt), among them one for each promise of watches.
One could not be planted, since a storm has no calm spell. The other moves a deploy, and changed nothing: the first worker asked, in mid-storm, listed no deploy yet. Planted by hand in the later list, it was found.
