# A withdrawn key went on admitting, and ordinary tokens were refused

**Found by** an independent test of access, `access-1`, `-5` to `-11`, `-14` and `-16`.

**How it showed.** Beside one key that could not be parsed, the issuer's new set was ignored, so a withdrawn key admitted anybody. Tokens of EdDSA, with a thumbprint, with their full type, with many roles or under a key that was listed twice were refused. Two long numbers were one subject. Remembered tokens filled a small heap.

**Cause.** The set was parsed as a whole, and any fault counted as an issuer that is down. The library's matchers and claims decided more than the specifications do.

**Fix.** `SigningKeys` reads each key alone, and only the members that a signature needs. A fetched set replaces the old one, and a file that cannot be replaced is deleted. Each key of the right name and type is tried, and the signature decides. Claims are read from the token's own text, and measured as it has them. The cache takes a thirty-second of the heap at most.

**Test.** `SignInTest`. The cache's bound has only its script.

**Cost.** None. A subject that is a number beyond a `long` now names another user than before, since before it named several.
