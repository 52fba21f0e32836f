# restores-4: `baton dev` founded an empty cluster around a restore

**Found by** an independent test of the backups' fixes, `restores-4`.

**How it showed.** A backup of `--log data/log` was restored to that path, after `data` was lost. `baton dev --dir data` then served an empty cluster, and ran an acknowledged request again. 0.3.0 served the restore.

**Cause.** Since [a new folder has one meaning](operator-5-restore-into-a-folder-named-log.md), that restore writes `data/log/log`, and `dev` saw no log in `data/log`.

**Fix.** `baton dev` refuses a folder that has no log of its own and whose `log` is a data folder, and names that one. The restore cannot know which of the two will be given, so each wrong guess is now refused.

**Test.** `LogFolderTest.noEmptyClusterIsFoundedAroundARestore`.

**Cost.** None.
