# values-2: a stored `subList` changed its class

**How it showed.** `top.get(7)` on a stored part of an immutable list threw one exception before the entity was decoded, and another after. So a replay differed.

**Cause.** The JDK's `SubList` was written as a whole list, and read back as one.

**Fix.** It has a header of its own, and is read back as a part that covers a whole list. Copying it in `subList` would have made a loop that takes tail after tail quadratic.

**Test.** `values/parts-of-immutable-lists` in the construct suite, which `DifferentialTest` runs.

**Cost.** Five more bytes for each, which 0.2.0 cannot read. A part that 0.2.0 has stored still reads back as a whole list.
