# Seven gaps in the new rules for migrations

**Found by** an independent test of the fixes to deploys, `rollout-1` to `rollout-7`. The fixes themselves had brought `rollout-2` and `rollout-7`.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `rollout-7` | An unedited migration was refused, with advice that would have run it twice. | Its digest had the table that all the switches of a file share. | The digest has a switch by its constants. The advice to delete comes first. |
| `rollout-6` | A second `@Migration(2)` never ran, and $100 were 100 cents. | A widened field excused any new body. | The bodies must take the same steps, apart from widths and names (`MigrationOutline`). |
| `rollout-1` | The flag for a harmless migration let a run charge 25 cents for $25. | It waived every migration of its class. | The flag of an earlier migration has its number. |
| `rollout-4` | A move handed dollars on to code in cents. | A move's parameters were no exchange of values. | They are, unless the move's number came with the migration or after it. |
| `rollout-5` | Kept code returned dollars to code in cents. | A run's result was no exchange. | It is, if the application calls `result()`. |
| `rollout-3` | Past subscriptions got a constant's new fee. | The result of a migration that only added fields was thrown away. | It is always compared. |
| `rollout-2` | A constant with the right value was refused. | The migration could not take the old version's objects, and a failure counted as a difference. | The parts are copied into the new version, and collections are compared by their elements. A failure is reported as one. |

**Test.** `MigrationHistoryTest`, `OldMeaningsTest` and `MigratedIdentitiesTest`.

**Cost.** A stored constant can no longer have its own value for a field that a migration adds. A migration that has run must be deleted once a field that it uses has another kind of type, a helper that it calls is renamed, or a number that was compiled into it changes.
