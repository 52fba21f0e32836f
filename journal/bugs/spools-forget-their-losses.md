# A spool forgot its loss, and a new disk waited beside 0.4.0

**Found by** an independent test of the mended spools, `mended-1`, `mended-2` and `mended-3`.

**How it showed.** After a leader had died with its spools open, two log disks were bad and the workers' were empty. The cluster served without 15 to 65 acknowledged requests, where it should have waited. In `mended-2` one new disk waited for good beside a log node of 0.4.0.

**Cause.** Log nodes copied each other's spools, and took a loss back once they had copied, or once they saw a trim. Both inferences could be wrong: the peer's page had left out a damaged batch, or the trim was an old one. The stall was a copier that took a copied note for its peer's own.

**Fix.** Nothing mends a spool, and no note takes back another ([page 680](../680-spools-are-retired.md)). A new spool begins behind the last trim, so Kafka keeps its note.

**Test.** `OpenSpoolsTest.noWorkerLeadsWithoutAnOperatorIfBothAreLost` starts on the disks of a killed cluster of 0.4.0. `SpoolsOnKafkaTest` has `soDoesOneWhoseFolderIsMissingAfterATrim` and `aSpoolThatHasLostRecordsSaysSoAfterEveryRestart`.

**Cost.** If a leader of 0.4.0 has died and no worker runs, replacing two log disks in turn now takes an operator's word.
