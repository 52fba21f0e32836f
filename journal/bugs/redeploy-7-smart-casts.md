# A Kotlin variable that could not be null was refused

**Found by** an independent test of the fixes of deploys, `redeploy-7`.

**How it showed.** After `if (order.mail == null) return; val mail = order.mail`, a deploy could not add `mail.length`.

**Cause.** The test was of another read of the property. And the use of any variable with a value in common counted as a use of this one.

**Fix.** A test of the same property counts, and a use must fit every value of the variable.

**Test.** Two cells of `KotlinEditsTest`. The same edits showed the bug on `baton dev` before.

**Cost.** A null is missed if the old code tests the property and keeps it all the same. A smart cast by `==` is still refused.
