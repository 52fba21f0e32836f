# scheduler-8: a long wake that looks up keys made from its ID never commits

**How it showed.** A wake of 300,000 turns that found or made 20 entities named after `Request.id()` was still pending after 70 s on an idle cluster.

**Cause.** The ID of a wake or an answer is its position, which no rehearsal knows. So the rehearsal claimed other keys than the real run needed, and that run missed at
its first look-up. Only a constructor could assume that a key was absent.

**Fix.** An overdue request that has read its position may assume so in a look-up too. The owners check that as they do for constructors. The ID is unchanged, so old logs replay.

**Test.** `LongRequestsTest`.

**What is left.** If such a key does exist, as when the ID is hashed to choose among entities, the request is struck, and commits only in a try whose host has that entity.
