# outside-14: one broken response ended a follower

**Found by** an independent test of what Baton assumes about other systems, `outside-14`.

**How it showed.** A connection was reset between the headers and the body of a response, and `baton backup --follow` ended with `Connection reset`. An empty 200 for a page of names ended it with a false `The backup is damaged`.

**Cause.** The client throws an `UncheckedIOException` there, and only its own exceptions were caught. An empty page passed for an empty bucket.

**Fix.** Whatever the client throws, also while a body is read, becomes an `IOException`, which a follower outlasts. A page must say whether it is the last.

**Test.** `BucketFaultsTest.aConnectionThatBreaksWithinAResponseIsAFailureThatPasses` and `anEmpty200IsNeitherAnEmptyBucketNorAnEmptyListing`.

**Cost.** None.
