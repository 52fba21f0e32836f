# A leader with bad links was taken back at once

**Found by** `bin/baton simulate faults --lasting --seed 10005185`, one of about 700 such seeds.

**How it showed.** The paths to the leader dropped large messages, but passed its pings. The cluster had not recovered after 45 s.

**Cause.** A leader whose links keep breaking steps down, and must wait 20 s before it joins again. But the winner of the next claim takes every worker that asks, whatever its wait.
That leader knew nothing of the broken links, so it lost two generations of 5 s each before it blamed the same worker.

**Fix.** Such a worker does not ask to join while it declines to lead, which is for 10 s. By then the others have a generation, and a join must first warm up. In that seed they serve 10 s sooner.

**Test.** `FaultCampaignTest.aLeaderThatStepsDownForItsLinksStaysOut`.
