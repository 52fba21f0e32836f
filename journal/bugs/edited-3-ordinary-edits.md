# Three more ordinary edits were refused

**Found by** an independent test of the fixes of deploys, `edited-3`, `edited-4` and their probes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An edited value in a static map was refused, since the code had `==` on the enum of its keys. | Any class in the map's signature made its values count as compared. | A test of an enum does not count. | `RecordConstantsTest` |
| A run's `mutableListOf<Item>()` was refused for its type once `addAll` took a list of a subclass. | The argument's type counted as the declared one. | It counts as the type of a value, as for `+=`. | `KotlinEditsTest` |
| A companion's `@JvmStatic @Workflow` got B013. | kotlinc marks the companion's own method as well as its static twin. | Only the twin is a workflow. | `KotlinEditsTest` |

**Cost.** A run's list that is filled only by `addAll` may now narrow its type within one family unnoticed, since the class files are the same. A waiting run then throws at its cast. No format changes.
