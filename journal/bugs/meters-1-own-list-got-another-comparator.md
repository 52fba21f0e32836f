# A list of one's own got another comparator

**Found by** an independent test of [the prices of caseless comparisons](stress-6-caseless-comparisons-ran-for-minutes.md), `meters-1`. No release had it.

**How it showed.** A list that remembered the order of its last `sort` found it unequal to `CASE_INSENSITIVE_ORDER`, and could not be stored.

**Cause.** The caller of `List.sort` or `Collections.sort` passed the metered equivalent, even to the application's own method.

**Fix.** The lists' stand-ins choose the equivalent themselves. `Arrays.equals`, which had been left out (`meters-4`), now pays too.

**Test.** `CaselessPricesTest`.

**What is left.** Texts of up to 32 characters pay only the fixed price, so a loop over them can run for over half a minute.
