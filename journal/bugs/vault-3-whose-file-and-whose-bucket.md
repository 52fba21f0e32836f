# vault-3, vault-6, vault-10: bases were deleted by a copy, or written to the wrong bucket

**Found by** an independent test of the bucket, `vault-3`, `vault-6` and `vault-10`. The last was a stated limit.

**How it showed.** A copy of the log deleted its original's only base: at its first purge if the original was stopped, and after 256 generations if that ran. A worker with a mistyped prefix led alone, and committed the only base there. The next leader deleted the old one from the right prefix.

**Cause.** Nothing said which bucket is the cluster's, or which logs need a bucket. A file whose epoch the timeline had forgotten counted as this history's.

**Fix.** [The log names its bucket, and the bucket its logs](../610-whose-bucket.md). A forgotten file counts as another's unless a voucher lists it. No base is deleted unless the same bucket has all of its replacement. A purge no longer takes a folder's empty object for a stranger's file (`public-8`).

**Test.** `BucketOwnershipTest`.

**Cost.** The leader asks the log nodes where they run, and lists one prefix, every 5 s. A copy, and a cluster whose log nodes all moved at once, needs `baton purge --own-bucket` before it erases anything in the bucket.
