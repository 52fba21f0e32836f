# Kotlin's variables changed their types unnoticed

**Found by** two independent tests of the review: `second-1`, `second-2`, `reviews-9` and `reviews-10`.

**How it showed.** A run read 500 `Cents` as `Euros`. Others threw at every wake, after `Outcome<Int>` became `Outcome<Part>` or `String?` became `String`. A local class read a captured `Long` as a `Duration`.

**Cause.** Kotlin records no type for a variable. Inference let any two unwrapped value classes match, forgot a whole type at an `is`, knew nothing of null, and did not look at captures.

**Fix.** Two such value classes must be the same. An `is` leaves the type arguments alone. Captures are inferred where their class is made (`CapturedTypes`).
A variable that may be null or read-only is refused only if the new code dereferences it untested, or changes it (`VariableTraits`). Going by the new value's type would refuse a `String?` that gets a `String`.
A new collection also takes the element type that a helper declares for it, which had been a known issue.

**Tests.** Nineteen new cells of `KotlinEditsTest`. Five of its tests had shown these deploys being accepted.

**Cost.** Changing `cents().value` to `euros().value` before a wait is refused, until a function declares the `Long`. A null is missed if the old code tests it before the wait and keeps it, or if it comes from Java.
The resource of inferred types has two more lists.
