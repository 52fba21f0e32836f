# A migration made two objects of one, and passed over constants

**Found by** an independent test of a service through many releases: `releases-9`, `releases-8` and `releases-6`.

| how it showed | cause | fix |
| --- | --- | --- |
| An invoice lay in a list and a map, and its migration gave it a list of payments. It was paid through the map, and stayed due in the list. | A record is stored once for each place. The search for alike copies left out records. | The trial notes which parts a migration has made. If one can change or equals only itself, the deploy is refused while two copies are alike (`MigratedCopies`). |
| Two entities shared a plan, and its migration gave it two quotas. | New parts of a shared object were named by its stored layout, which differs between copies. | They are named by the class's version and the fields that lead to them, from compiler version 4 on. |
| The same for a field's initial value, once a migration came with a new name for that field. This was a lead of that test. | The value was named by the field's latest name. | The dictionary keeps the name that the field was added under. |
| Past subscriptions got the new price of the constant `PRO`. With no other plan stored, even the right price was refused. | A constant was compared only by the fields that stayed. | The review runs the migration on the old constant, and compares the result (`MigratedConstants`). |

**Test.** `MigratedIdentitiesTest`.

**Cost.** Alike records that were never one object need `--drop Class.objectIdentity`, and so does a state with over a million parts in such records.
