# The first deploy after an upgrade was refused

**Found by** an independent test of the fixes of deploys, `redeploy-9`.

**How it showed.** 0.3.0 had accepted a `==` with an edited constant, and a new type of an index behind a helper. The same classes were then refused.

**Cause.** The new checks of those uses ran against every earlier version, though the running code had the same uses.

**Fix.** A deploy that only compiles the running classes again skips those two checks.

**Test.** `RecordIdentityTest.aComparisonThat030AcceptedDoesNotStopTheFirstDeployAfterAnUpgrade`, which failed before.

**Cost.** The next deploy still meets both checks. The resource `last-deploy` notes which kind a deploy is.
