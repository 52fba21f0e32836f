# An accepted deploy looked for keys in other places

**Found by** the authors of pages [100](../100-escaped-hash-codes.md), [161](../161-walks-again.md) and [226](../226-orders-that-are-passed-on.md), who left it open.

**How it showed.** After an edit to a bound, a bucket's formula, a key's prefix or a hash code that is passed in, look-ups missed acknowledged keys.

**Cause.** The review knew a search only by the shape of its code.

**Fix.** It also runs generated calls across the switch. [Page 385](../385-generated-calls-across-a-deploy.md) has the options, the numbers and what is still missed.

**Test.** `MisplacedKeysTest`.

**Cost.** Up to some tenths of a second for a review. Such an edit needs `--drop Class.keyPlacement`, even if no real key is affected. No format changes.
