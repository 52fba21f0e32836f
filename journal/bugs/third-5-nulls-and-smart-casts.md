# A smart cast was refused, and a tested null passed

**Found by** an independent test of the fixes of deploys, `third-5`. The nulls that passed were a known issue.

**How it showed.** After `if (o?.mail == null) return`, or `if (x != "a") return`, a deploy could not begin to use the value. The other way round, a deploy could take the null out of a variable that came from Java or a map, or that the old code had tested and kept. Waiting runs then threw.

**Cause.** The review asked whether a test existed anywhere, and not where its branches led. It knew a receiver only by the instruction before.

**Fix.** `NullPaths` propagates constants through the method, supposing that the value is null. The variable may be null if that reaches the wait. Receivers are compared by their origins.
A value that Kotlin does not declare counts as nullable if it comes from a map, or the code tests it for null. A change behind `is MutableList` does not count.

**Tests.** Twelve cells of `KotlinEditsTest`, from "a null that a safe call ruled out" on. Eight failed before.

**Cost.** A pass over the method for each variable at each wait, as it is compiled. A null from Java that the old code never tested still passes.
