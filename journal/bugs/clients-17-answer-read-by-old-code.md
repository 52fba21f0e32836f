# An answer that waited through a deploy lost the new fields

**Found by** an independent test of the clients, `clients-17`.

**How it showed.** The new `onAnswer` got a null `fee`, though every response had one.

**Cause.** The old code dropped the fields that it lacked, and the answer waited in the admission queue, which outlives a generation. Internal calls named no catalogue, so `handBackOutdated` let them pass.

**Fix.** Answers, those by hand too, name the catalogue that read them, and no other catalogue reads one alike. The effect is delivered again. Comparing the two types was rejected: it saves only a delivery that the new generation's sweep makes anyway.

**Tests.** `AdmissionQueueTest.aDeployHandsBackTheAnswersThatTheOldCodeRead`.

**Cost.** The answers that are queued at a deploy are fetched once more.
