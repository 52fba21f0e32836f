# data-8 and promises-3: an export left out acknowledged writes, and succeeded

**How it showed.** With every worker down, `baton export` wrote the last snapshot and exited with 0.

**Cause.** It fell back to that snapshot with only a note on standard error.

**Fix.** It fails and writes nothing, as a list does. `--allow-incomplete` keeps the old way, for rescuing data.

**Test.** `OneHistoryTest.requestsThatNoSnapshotHoldsCountForBackupsAndExports`.
