# Edits of numbers, elements and effects misled waiting runs

**Found by** independent tests of deploys, `redeploy-8` among them. All were known issues.

| how it showed | cause | fix |
| --- | --- | --- |
| After `val n = 3` became `0`, a run read 3, but `n > 0` was false. So with a `var`. | kotlinc folds the test, and leaves no trace of it. | A test that comes out differently changes the code after the wait. So a deploy may change the literal or that code, but not both. |
| `4_000_000_000u` became a huge `ULong`. | The literal is a negative `int`, and widening extends its sign. A literal among its values also hid a variable's type. | A negative literal may not become a wider one that is not negative. Any unsigned value gives the variable its type. |
| A list got another element type, and the run threw. | Only the method's own calls of `add` showed the type. | Generic helpers, `+=`, capturing lambdas and a lambda's result show it too. |
| A pending effect got another answer type, while its variable went to another effect. | Only variables were compared. | Each wait notes the effects whose answers it holds. |

Refusing every edit of such a literal was rejected, since editing a number is ordinary, and a run keeps the stored one. Comparing with earlier versions too was rejected, since no later edit of that method would then pass.

**Tests.** The cells of `KotlinEditsTest` from "elements that a generic helper adds" on, of which nine failed before, and the last of `java-runs.txt`, which failed too.

**What is left.** A test that a later deploy adds goes by the edited literal. Its class file is the same as if the result had been written out, so no review of class files can see it. `filterIsInstance` still hides an element type. Each has a `knownIssue` test.

**Cost.** Editing such a literal and the code after its wait takes two deploys. The jar's resource of literals, which is new in 0.3.1, gains a digest.
