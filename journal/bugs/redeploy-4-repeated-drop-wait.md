# A deploy that removed a wait could not be repeated

**Found by** an independent test of the fixes of deploys, `redeploy-4`.

**How it showed.** The same `baton deploy --drop-wait` was refused the second time, and `baton dev` did not start again with that flag.

**Cause.** [Unchanged code is reviewed if it drops anything](guards-8-9-user-5-deploys-name-their-code.md), and by then the name looked like a typo.

**Fix.** The logged jar notes the waits that its deploy dropped, and those may be named again. Accepting any name with unchanged code was rejected, since a typo would then succeed.

**Test.** `RunDeploysTest.aDeployThatRemovesAWaitMayBeRepeated`, which failed before.

**Cost.** The logged jar has a new resource, `last-deploy`.
