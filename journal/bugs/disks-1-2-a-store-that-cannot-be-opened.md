# A store that could not be opened was emptied unasked, or never

**Found by** an independent test of workers' disks, `disks-1`, `disks-2` and `disks-5`.

**How it showed.** With the log lost, a worker that started on a full disk erased its sound store, which was the last copy. With one unreadable sector, every start failed, and none rebuilt the store. A read that met such a sector was blamed, and its workflow quarantined.

**Cause.** Only a store that opened was compared with the log before it was emptied. Any `IOException` at a start emptied it at once. A page that the disk refuses is an `InternalError`, which never did.

**Fix.** One rule: whatever keeps a store from loading, it is emptied, but only once the log is known to have its state. Its stamp and its notes lie in files of their own, so they can be judged without it. A worker that objects there now also tells the others, even if its own disk takes no note. A read that meets a refused page stops its worker, like any failure of the disk.

**Tests.** `CacheFolderTest.aStoreThatCannotBeLoadedIsJudgedByItsLastingRecords`. Only the script has an unreadable sector, which needs a device of its own.

**Cost.** A damaged store is kept, and its worker waits, for as long as the log is down.
