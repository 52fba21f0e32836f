# Caseless comparisons of short texts were too cheap

**Found by** an independent test of a request's limits, `meters-4`.

**How it showed.** A loop that compared two Cyrillic texts of 32 characters had no answer in 35 s.

**Cause.** [The price](stress-6-caseless-comparisons-ran-for-minutes.md) went by whole blocks of 32 characters, and the last block was free.

**Fix.** Each pair of characters that agrees only once it is converted pays, wherever it is.

**Test.** The cases `short` and `shortAndUnequal` of `CaselessPricesTest`. The first was an expected failure.

**Cost.** Half a loop turn for each such pair. Jars of 0.3.0 keep their prices.
