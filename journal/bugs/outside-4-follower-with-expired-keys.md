# outside-4: a follower whose token had expired never ended

**Found by** an independent test of what Baton assumes about other systems, `outside-4`.

**How it showed.** It said `tries again: ExpiredToken` every two seconds, and copied nothing. Its keys come from variables, so only a new process could mend that, and no supervisor learned of it.

**Cause.** Every failure of the bucket was taken to pass.

**Fix.** A 4xx with one of S3's codes is a denial, unless it is a conflict, throttling or a time-out. After 15 denied runs with no success between them, the follower ends with an error. A list of codes would miss those of other services, and ending at the first would let a moment's wrong policy stop the backup. A proxy's 404 has no such code, so it is still an outage.

**Test.** `BucketFaultsTest.keysThatNoLongerWorkAreToldFromAnOutage` and `BackupFollowerTest.onlyADenialThatLastsEndsIt`.

**Cost.** A denial of over 30 s that somebody mends at the service now takes a restart too.
