# Three accepted deploys that changed what a run or an entity could do

**Found by** [an independent test of deploys](../results/test-of-deploys.md), by reading for [page 426](../426-migrations-of-runs.md), and by hand in an independent test of a service through many releases.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Kept code no longer caught an exception that new code threw under another superclass. | Only the classes that kept code names were compared. | So are the subclasses of what it catches. | `RunDeploysTest.whatKeptCodeCatchesKeepsItsSubclasses` |
| A move could set a Kotlin variable whose tests kotlinc may have folded. | The same constant from two assignments was not seen as one. | Equal literals merge. | `KotlinEditsTest.aMigrationCannotSetAVariableThatKotlinMayFold` |
| With `valueBytes=100000`, a migration took an entity past that, and its next addition aborted. | The trial knew only the default limits. | It also holds the result against the cluster's. | `MigrationsTest.aMigrationMayNotTakeAnEntityPastTheClustersOwnLimit` |

**Cost.** Each is now a refusal. A kept version carries the class files of those exceptions.
