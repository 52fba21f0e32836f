# A reboot is an image

```sh
mvn -pl verification/simulator -am test -Dtest=BucketOwnershipTest
sudo verification/known-issues/run.py test_images
```

## The problem

[Page 610](610-whose-bucket.md) knew a log node by its address, host name, machine ID, path and inode. An image of a whole disk keeps all five, so it deleted the bases that its stopped original needs.
[Page 556](556-a-copy-beside-an-idle-original.md) shows that no rule can tell such an image from a power cut. One of the two must pay: the image's original with its data, or the rebooted cluster with its erasure.

## The rule

A log deletes what it is known to have had alone. A folder is known only within one boot of its host and one attachment of its disk. A site's file in the bucket now records where its log ended when the site began. Beside another site's file, only files beyond the later of those positions go.

| option | why |
| --- | --- |
| Leave it a limit | The loss is for good, and the price of the fix is one command. |
| Any stop of all log processes makes a new site | It covers a resumed memory image only if the processes had been stopped. And `cluster down` and `up` would end erasure. |
| The boot's ID, and delete nothing beside another site | That was the old refusal. After a power cut the bucket would grow by a whole state a day. |
| **The boot's ID, and keep only what both may need** | Chosen. A power cut leaves two bases behind, an alert, and a purge that does all else and names `--own-bucket`. |
| The same, by the bases' numbers | Built first. An original can begin a base after the image was taken, at a position that both have. Its number is then above the image's first, so it counted as the image's own. |
| Encrypt bases, and erase their keys | It alone has both safety and erasure. It is a new format, and does nothing for files that are already written. |

None of this was timed. A sweep now also reads the whole new base before it deletes the old, where it only listed it. That is one more read of the state for each base, and marks go on beside it.

## What is left

- An image that has the same boot and disk: a resumed virtual machine, or old contents put back in the very folder. `image-with-memory` shows it.
- An original that no leader of this release has run has no file in the bucket. Refusing there would make every upgrade take `--own-bucket`.
- A Kafka that is not Baton's tells only its addresses.
