# The daily purge emptied state that was set aside

**Found by** an independent reading of the promises, L30.

**How it showed.** By reading. A worker that is pointed at a restored log sets its state aside, and that may be the last copy of the old cluster. It was emptied within a day.

**Cause.** Every full compaction of the store also emptied those copies.

**Fix.** Only `baton purge` does.

**Tests.** `SetAsideTest`.

**Cost.** Erased values stay in such a copy until an operator purges or deletes it.
