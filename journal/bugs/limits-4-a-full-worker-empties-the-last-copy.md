# limits-4, vault-12: a worker with a full disk emptied the last copy

**Found by** independent tests of the limits and of the bucket, `limits-4` and `vault-12`.

**How it showed.** The bucket lost its files, and both workers' disks ran full. Started again, each emptied its store, and 0 of 200 notes were left.

**Cause.** The check before emptying looked only at the ends of the log's streams. A copy that was set aside went on the control stream's word alone.

**Fix.** Both go only after `ReadBack` has read every part of the base, the layers and the deltas against its checksum. Meanwhile the worker tries its store again every two seconds, so it serves once there is room.

**Test.** `BucketOutageTest`, with a bucket that is down, a lost file and a damaged one.

**Cost.** A worker with a full or damaged store reads all of the state once before it rebuilds, and stays out while the bucket is down.
