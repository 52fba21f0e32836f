# hostile-10: calls into the JDK allocated gigabytes before they were charged

**How it showed.** One call killed a worker with `Pattern.compile` of 13 characters under `CANON_EQ`, with a long delimiter in `HexFormat`, or with a long line separator in `Base64`.

**Cause.** They were charged for their results, afterwards. That is safe only where a result cannot be much larger than its operands.

**Fix.** Their sizes are worked out first. So are those of their relatives: a hex prefix or suffix, a `Base64` stream, `NFKD` of ligatures, and percent escapes.
`CANON_EQ` still works for the few marks that real text puts on a letter. Matching under it pays for the longest grapheme of its input, whose every prefix the JDK may normalise.

**Test.** The corpus case `limits/expansions`, which also has `%S` of a record and of a list (hostile-2).

**Cost.** A jar keeps the prices that it was compiled with until it is deployed again.
