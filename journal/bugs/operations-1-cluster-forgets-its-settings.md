# operations-1, hostile-11, hostile-12: a cluster forgot its log, topic and tokens

**How it showed.** `cluster up` on a used folder served an empty cluster if `--topic` or `--log` was left out (operations-1). `cluster start` from a
shell without the variables brought a worker back with no tokens (hostile-11). With tokens, any local process could still read the log and join
(hostile-12).

**Cause.** Each command took these from its own flags and environment, and the folder kept none of them. The log had TLS only if the operator made
certificates.

**Fix.** `KeptSettings` keeps the log, the topic, `--listen`, and every file of tokens, secrets and certificates in `cluster-settings.json`. Variables
are written to files in `cluster-secrets`. What a command leaves out is as before, and another log or topic is refused while workers hold this one.
With tokens, log nodes of its own on loopback and no `--peer-cert`, `cluster up` makes a certificate.
A worker that is started by hand notes in its folder which kinds of protection it has (`Protections`), and refuses to start with fewer.

**Test.** `KeptSettingsTest`, and `OwnFilesTest` on a real cluster.

**Cost.** A cluster with tokens now uses TLS among its nodes, which was not measured, and `export`, `backup` and `restore` need the `--peer-` flags
that `cluster up` prints. A folder of 0.2.0 has no record of variables, so its first `cluster up` still needs them.
That cannot be mended: 0.2.0 writes nothing about a variable, so its folder is the same with a token and without, and a start without one must work. Such a start listens on loopback only, unless it is given `--open`.
`KeptSettingsTest.knownIssueAFolderOfVersion020ForgetsATokenThatWasAVariable` shows it.

A log node's folder remembers `--peer-cert` in the same way as a worker's: `OwnFilesTest.aLogNodeThatHadACertificateDoesNotStartWithout`.

**A bug of this fix.** The check of the promises flipped bits in a worker's files. The damaged lines of `baton-protections` were read as protections that were now missing, so every start was refused.
Each line now has a checksum. Whole lines are still demanded, a damaged one demands only that there is some protection, and the file is written again. `ProtectionsTest` flips each bit in turn.

So a damaged line was forgotten by a start that lacked that protection but had another. Each kind is now also the name of a file, `baton-protected-by.*`, which no damage to contents can change. The same test shows it.

**More variants,** in `KeptSettingsTest`. With `cluster.json` deleted, a `--log` was accepted and kept for a folder that had log nodes of its own, which no later command then started.
`baton dev` on a cluster's folder served an empty state beside its data, and by the code so did `cluster up` on a folder of `dev`. All three are now refused. A folder that already has both kinds of data starts as before.
