# A resumed job ran a line twice

**Found by** an independent test of the guards, `guards-10`.

**How it showed.** A proxy held a killed job's last calls. A line was removed, the job was resumed, and the held calls arrived. One payment was made twice.

**Cause.** IDs go by a line's number, and only calls that had run could show that lines had moved.

**Fix.** Before it sends a line, a job stores the count and digest of its lines in the cluster (`PinnedLines`). A file may only grow at its end. The note is a call of a workflow that cannot exist, so it needs no new record, and expires with the job's other IDs.

| rejected | why |
| --- | --- |
| IDs from a line's content | a line that has run and is then edited would run again |
| a file beside the job's | a job is often resumed on another machine |
| a deadline in each call | the engine would have to log and check it, and each resume wait it out |

**Tests.** `ResumedJobTest.aLineWhoseCallMayStillArriveCannotMove`, `EachCommandTest.aJobReachesSubclassesAndMayGrowAtItsEnd`.

**Cost.** The feed and the counters show one aborted call for each such job. The command needs workers of 0.3.1.
