# Commands never got past a frozen worker

**Found by** an independent test of the clients and connectors, `edges-4`.

**How it showed.** `each`, `list`, `pending`, `answer` and `effect set` failed after two minutes if the first worker in `--url` was frozen.

**Cause.** One try could take the whole timeout.

**Fix.** Every request now waits as a deploy's did: for as long as its worker answers probes. With several workers, 10 s of silence and a probe that takes 10 s move on to the next, and later requests begin there.

**Test.** `AdminClientTest.aFrozenWorkerLeavesTimeForTheNext`.

**Cost.** None.
