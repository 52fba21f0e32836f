# vault-2, vault-5, vault-11: a lost file was found late, and blocked its own repair

**Found by** an independent test of the bucket, `vault-2`, `vault-5` and `vault-11`, and by reading.

**How it showed.** Nothing noticed a lost file until it was needed. After a deploy a purge could not replace one. A base that lost one of its own files never ended. And a worker that had been away for two layers could not start while the bucket was down, though it could with an empty folder.

**Cause.** A log that is down, a bucket that is down and a lost file were one exception, so every caller could only try the same again.

**Fix.** They are three (`BucketUnavailable`, `BucketFileLost`). Each file is read back as it is written. `BaseScrubber` goes through the old ones, and a loss orders a base. A base or layer that lacks a file begins anew, after a pause that doubles. A purge whose search fails writes a base, and searches again.
A disk that only the bucket's indexes could be compared with is accepted by its epoch. It is compared before a restore builds on it, or dropped once the owners serve.

**Test.** `LostFilesTest`, `BucketOutageTest`, and `BucketBasesTest` for the purge.

**Cost.** Each byte of a base or layer is downloaded once. The leader lists the cluster's files, and reads up to 64 MB, each minute.
