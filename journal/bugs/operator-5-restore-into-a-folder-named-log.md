# operator-5: a restore into a folder named `log` was not served

**Found by** an independent test of the operator's tools, `operator-5`.

**How it showed.** After `baton restore backup --log log`, `baton dev --dir log` founded an empty cluster, and ran an acknowledged request again.

**Cause.** `--log` took any path that ends in `log` for the log within a data folder, and `dev` took it for the data folder.

**Fix.** A path means the inner folder only if it already has a log's files. `baton dev` refuses such a folder and names its parent, which also covers what 0.3.0 restored there.

**Test.** `LogFolderTest`.

**Cost.** A restore into `DIR/log` that does not exist yet is now served by `--dir DIR/log`, and not by `--dir DIR`.
