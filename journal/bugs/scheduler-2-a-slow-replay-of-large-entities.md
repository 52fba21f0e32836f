# scheduler-2: under a second of work took 9 to 18 s to replay

**Found by** a rerun of an independent test of the scheduler, `scheduler-2`.

**How it showed.** Five workers served orders against 160 price lists of 0.4 MB, and one was killed. Nobody was served for 9 to 18 s.

**Cause.** A list takes 4 MB decoded. A host may hold one and a half budgets, but a lane of the replay had only one, and after a kill some lane gets the work of two hosts.
That lane gave up, so one worker ran the whole stretch in order. It forgets every object after each slice, and the calls take turns over all lists, so nearly every call decoded one.

**Fix.** A lane has a host's memory. When four fifths of that are taken, it keeps the objects that it has just used only as stored, unless they are hot (`ReplayLane.dropDecoded`).

We ran the script on four cores of a busy host, with the kill after 30 rounds and no wait for it to settle.

| | runs | stretches given up | all lists served after the kill |
| --- | --- | --- | --- |
| before | 1 | 1 | 11 s |
| after | 4 | 0 | 3, 2, 4 and 2 s |

**Test.** `ReplayMemoryTest.lanesGoOnIfOnlySomeOfTheirEntitiesFitDecoded` failed before.

**Cost.** A lane may take half as much memory again.

**What is left.** A lane still gives up if its objects do not fit as stored, or if one batch writes more than fit decoded. The replay in order is as slow as it was, and a lone worker has no other.
