# A small field overfilled an entity, and a slow order held up a review

**Found by** earlier tests of deploys, as K93 and K94.

**How it showed.** A new `long[24]` in 10,000 objects took a nearly full entity past `valueBytes`, and the deploy was accepted. Another deploy did not end in 240 s, beside a sorted set with a very slow comparator.

**Cause.** A field of up to 256 bytes never led to a search, which a busy cluster may outrun. And each comparison of a search had the limits of a whole request.

**Fix.** An entity has at most one object for each stored byte. So small fields lead to a search only if a form is large enough to pass its limit that way, which the parts' sizes mostly rule out unread. The comparisons of one entity get 10,000 loop turns each, and share ten requests' worth besides. Past that they count as failing, so an unedited order passes, and an edited one must become fast.

**Test.** `LargeInitialValuesTest.norMayASmallField`, and `KeyChangesTest.aVerySlowOrderDoesNotHoldUpAReview`.

**Cost.** New fields of some dozens of bytes together can make a deploy read the state once, without decoding it. An edit to an order that stays very slow is refused. The bound is for each entity, so thousands with slow orders still take long.
