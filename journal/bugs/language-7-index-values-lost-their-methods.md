# The values of an index that came back had no methods

**Found by** an independent test of the language, `language-7`.

**How it showed.** One deploy stopped using an index, and the next named it in a method. Calling a method of a value then aborted.

**Cause.** The compiler kept the classes of stored values only for indexes that a static declares.

**Fix.** It also keeps each class that a method takes for the values of an index which it names.

**Tests.** `IndexDeploysTest.theValuesOfAnIndexThatComesBackInAMethodHaveTheirMethods`, which failed before.

**Cost.** Nothing. An index whose name is passed to a generic helper still shows no class.
