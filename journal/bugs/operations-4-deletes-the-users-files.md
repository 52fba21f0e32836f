# operations-4: a start deleted files that were not Baton's

**How it showed.** `dev` and `cluster up` deleted `application-prod.yml` from their `--dir`. A worker overwrote a file `visits`, and emptied a folder
`store`. By the code, a log node took any folder in its own for a replica.

**Cause.** Each took whatever had a likely name for its own.

**Fix.** Only the exact names of Baton's jars and of a store's files are deleted. In a folder that Baton has never locked, a worker refuses a `visits`
or a `store` that it did not make. A log node refuses to start beside a folder that is no replica.

**Test.** `OwnFilesTest`.

Kafka cannot run beside a `lost+found`, and a node that gave up its folder would have cleared it. So a log node refuses that at once, and asks for a folder within the disk.
