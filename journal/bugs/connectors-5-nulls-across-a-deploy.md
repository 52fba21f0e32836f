# A report read nulls across a deploy, and a deploy dropped users' objects

**Found by** an independent test of the connectors, `connectors-5`, `-6`, `-7`, `-8` and `-12`.

**How it showed.** A `REPEATABLE READ` report read the position, a deploy widened `int cents`, and the report then summed NULL. The user's index on that column went in silence, and so did the grants on an index's view. A view on that view stopped the sync, as did a publication of all tables, and a unique value that changed hands.

**Cause.** PostgreSQL shows the newest columns with a snapshot's old rows, and the sync dropped and added columns and views.

**Fix.** A column has its name only while every open snapshot has its values (`TableChanges`). A widened column is filled from the narrow one at the old position, the sync waits for older snapshots, and then swaps the two. Any other new column is committed under a spare name, which it loses once the older snapshots have ended. A view checks the layout that its reader's snapshot has, and fails if that lacks it.
Views are replaced in place where no column goes. Indexes, constraints and grants are put back on a column of another type, and stop the sync if their column goes. The table of the position has a replica identity. A transaction that meets a unique index runs again, and first deletes the rows that will change, unless a foreign key refers to their table.

An independent test of the first fix found five faults in it, which are mended. It emptied the unique columns instead, which cascaded into a user's table (`rim-2`) and failed beside `NOT NULL` (`rim-3`). `NOT NULL` was not put back (`rim-4`). Each refused start used up one of a table's 1,600 columns (`rim-5`). The rollback took a temporary table away (`rim-6`).

Two rules were rejected, both by reading. A lock on `sync_position` does not help, since a reader takes its snapshot before it waits for the lock. `ALTER COLUMN TYPE` rewrites the table, which an older snapshot then finds empty.

**Test.** `SyncTest.aSnapshotFromBeforeADeployGetsItsOwnValuesOrAnErrorEvenIfTheSyncIsKilled`, `aDeployKeepsUsersIndexesGrantsAndViewsOrStops` and `aUniqueValueMayChangeHands`.

**Cost.** At such a deploy the copy waits for the oldest open transaction. A widened table is written twice. Readers on a standby cannot be seen, and so are not waited for.
