# A review's generated calls had no budget

**Found by** an independent test of [those calls](../385-generated-calls-across-a-deploy.md), `placement-2`.

**How it showed.** Thirty workflows each visited ten entities of 400 seats. The deploy of a one-line fix took 20 s of the worker's processor, against 1 s under 0.3.0.

**Cause.** Each call had limits, but thousands of calls could each stay just below them.

**Fix.** Each phase of the trial has a budget of loop turns and bytes, of which each workflow gets an equal share. That deploy then took 4 s, in one run. A limit on time was not tried, since two jars must always get the same verdict.

**Test.** `MisplacedKeysTest.aCostlyWorkflowIsTriedLessOften`.

**Cost.** A costly workflow gets fewer calls, so the trial is likelier to miss an edit that moves its keys. No format changes.
