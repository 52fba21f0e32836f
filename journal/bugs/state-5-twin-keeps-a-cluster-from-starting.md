# Two workers with one name kept a cluster from starting

**Found by** an independent test of the workers' state, `state-5`.

**How it showed.** At a cold start one worker was missing, and two had one name. Nothing was served until one of those was killed.

**Cause.** The new leader waits for a missing worker until some seconds after the last arrival. Each twin's request replaced the other's, and counted as an arrival. Two joiners with one name likewise ended each other's plans.

**Fix.** Only a new name is an arrival, and among joiners a name stays with the first address that asks under it.

**Test.** `TWIN` of `bin/baton simulate faults --lasting`, with its two planted bugs.

**Cost.** A joiner that restarts at another address waits two seconds for its old request to lapse. No format changes.
