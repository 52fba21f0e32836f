# Whose bucket it is

```sh
mvn -pl verification/simulator -am test -Dtest=BucketOwnershipTest
```

## The problem

[Page 556](556-a-copy-beside-an-idle-original.md) showed that an image which reads the same disks, names and addresses as a restart cannot be told from one. Real copies nearly always differ in something, and three tests lost a cluster's only base ([the bug](bugs/vault-3-whose-file-and-whose-bucket.md)). None of the options below was measured; we chose by reading.

## Which bucket is the cluster's

| option | why |
| --- | --- |
| A random ID in a file and in the log | It needs a new record, so it would protect nobody before the cluster version is raised. A stale copy of the bucket has the ID too. And a bucket that has lost all its files looks like a mistyped one, though a purge must mend it. |
| **The name of the latest index** | It is unique, it lies in the bucket, and the log already has it, even a log of 0.4.0. We add a hash of the bucket's address to that name, which tells "lost" from "mistyped". |

## Who may delete

| option | why |
| --- | --- |
| An owner in the log | The original never hears of its copy, and deletes the base that both need. |
| The workers' hosts | Workers are caches, and are replaced all the time. It is the log that is copied. |
| **A file in the bucket for each place at which the log has run** | It is the same rule for both: nobody deletes beside another's file. An operator removes it with one command. |

A place is a node's address, host name, machine ID, path and inode. One shared node makes two places the same, so nodes can be replaced one by one. The boot's ID would end erasure at each power cut.
Containers that all get new host names at once count as a move. That errs towards keeping files, and shows in a counter and in each purge.

## Forgotten epochs

To refuse every file older than the timeline's 256 epochs would stop erasure in a cluster that merely restarts often. So a leader writes a voucher for its own files once they are 128 epochs old, under a name that the timeline still knows.
We also thought of a lasting flag, written by whoever first sees another history. But a deposed leader sees its successor's files as such, and would have stopped it for good.

No record or packet changed. Workers of 0.4.0 ignore the new files, and keep their old rules until they are replaced.
