# The review refused ordinary edits, and missed two wrong values

**Found by** an independent test of the fixes of deploys, `initials-1` to `initials-6`. Earlier fixes caused the refusals, and 0.3.0 has both wrong values.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A waiting Kotlin run held a coupon and skipped its refund, once new runs took none. | kotlinc folds `x != null` where only null reaches it. | Null counts as a literal whose tests are folded. | `KotlinEditsTest` |
| A new list that `init(name)` makes stayed null. | The call read a parameter, although the value did not. | The method's own slice decides, and the deploy is refused. | `ConstructorAssignmentsTest` |
| `val seats = 4` could not become 6 together with any edit after its wait. | Every edited literal counted. | A number that keeps its sign passes. | `KotlinEditsTest` |
| `var count = 0` was refused if `init` called a method that writes it. So was a Java field that `reset()` zeroes. | kotlinc leaves out such an initialiser, so the method passed for one. | In Kotlin a method counts only for `lateinit`. One that assigns only zero or null never does. | both |
| A new or renamed index behind a generic helper was refused for its type. | Names that differed by a number, enum, class, receiver or format had one pattern. | Those constants mark the pattern. | `IndexHelpersTest` |

**What is left.** [Other folded tests](edited-2-folded-tests.md) and [values through setters](edited-1-value-through-a-setter.md) were taken up later.
Another class for the only entry of a `Map<Int, Any>` is refused, since its class files are those of a changed type. It has a `knownIssue` test.

**Cost.** An index whose helper's constants are renamed in the deploy that changes its type passes for a new one. No format changes.
