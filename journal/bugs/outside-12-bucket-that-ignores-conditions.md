# outside-12: a bucket that ignored conditional writes was accepted

**Found by** an independent test of what Baton assumes about other systems, `outside-12`.

**How it showed.** A single backup ran while a follower was about to write its listing. Both succeeded, and one had deleted a file that the other then listed.

**Cause.** Conditional writes are all that keeps two writers apart, and some services take their headers and ignore them.

**Fix.** Before its first run a backup writes `probe.txt`, and then sends two writes of it whose conditions cannot hold, one for each header. If either succeeds, the bucket is refused. Trying that on the listing would destroy it on just such a service. The object stays, since a rival that deleted it between those writes would make a good service fail the test.
A service that checks a condition, but not atomically with the write, still passes.

**Test.** `BucketFaultsTest.aServiceThatIgnoresEitherConditionIsRefused`.

**Cost.** Three requests for each command, and one small object. Such a service takes no more backups; those that it has still restore.
