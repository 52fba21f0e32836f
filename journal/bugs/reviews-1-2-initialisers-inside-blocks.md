# An assignment inside a block lost its place as an initialiser

**Found by** an independent test of the deploy's review, `reviews-1` and `reviews-2`. [Slicing constructors](edits-6-kotlin-initialiser-is-skipped.md) caused both.

**How it showed.** After `try { n = parse(text); quantity = 1; }` gained its second assignment, stored lines had a quantity of 0. A list that the constructor filled from a parameter was refused.

**Causes.** A slice was made of outermost statements, so the whole `try` or `synchronized` block counted, with its parameter. And parameters were sought before the slice took in the statements that fill its objects.

**Fix.** If a field has one first assignment, and that statement needs no other, it is the slice. Parameters are sought in the finished slice.
Two constructors' slices also have to agree in their variables and increments: where they differed only there, every stored object had got the first one's value.

**Still open.** Two constructors that assign different lambdas count as alike, as in 0.3.0. `knownIssueTwoConstructorsWithDifferentLambdasCountAsAlike` shows it.

**Tests.** Three in `DeployTest`, from `anAssignmentCountsWhateverElseItsBlockDoes` on. All failed before.

**Cost.** None at run time, and no format changes.
