# operator-1: a copy of a cluster's folder sent real effects

**Found by** an independent test of the operator's tools, `operator-1`.

**How it showed.** A folder of `cluster up` was copied, and its nodes were started with `cluster start`. A test order's charge reached the original's provider.

**Cause.** Only `cluster up` asked for `--effect` again. It knew a copy only by the paths in `cluster.json`, which any start rewrites, and which may be deleted.

**Fix.** `cluster start` starts no node of a copy whose settings or listed workers have an `--effect`. Each start also notes the folder's path and inode in `cluster-origin`, which shows a copy that has no listing or the same path.
An image of a whole disk has both, and is not seen. The host's name would show it, but a container gets a new one at each start, and its cluster would then not come back unattended.

**Test.** `KeptSettingsTest.aCopySendsNoEffectHoweverItIsStarted`.

**Cost.** One small file, which 0.3.0 ignores. A file system that does not keep inode numbers asks for the flags again after it is mounted anew.
