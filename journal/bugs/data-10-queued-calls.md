# data-10, data-11: a queued call outlived the code that had read it

**How it showed.** `pay(from, to)` became `pay(to, from)`, and calls that were waiting paid the wrong way (data-10). After a parameter was renamed, retries were told that they had never run, and their first tries then committed (data-11).

**Cause.** A call is turned into bytes as it arrives, and those have its arguments by position. It waited through the switch, and ran if the bytes still fitted.

**Fix.** Each queued call notes the catalogue that read it. At the switch, and if it arrives later, it is handed back with a 503 unless the new workflow takes exactly the same JSON, at any depth. Other calls wait as before.
A retry by position would still be misread, so a deploy that moves a parameter is refused. `baton dev` lets that pass, as it does the loss of a field.

**Test.** `AdmissionQueueTest.aDeployHandsBackOnlyTheCallsThatItWouldReadOtherwise` and `DeployTest.parametersCannotChangePlaces`.

**Cost.** Calls of a changed workflow that are under way at the switch must be sent again.
