# An identical image deleted bases, and a lost index of 0.4.0 was never replaced

**Found by** an independent test of the bucket, `vault-10`, whose first fix left this case. And by one of that fix, `mended-4`. The third row came from reading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An image with its original's names, paths and inodes purged, and the original's export failed | A folder's ID had only what a disk holds | [It has the boot and the disk's attachment](../705-a-reboot-is-an-image.md) | `test_images.py`, `BucketOwnershipTest` |
| A bucket lost an index that 0.4.0 wrote. No base was written, and purges were refused | That name records no address, so only the file itself showed the right bucket | The base's other files, or a site's file, show it too | `BucketOwnershipTest` |
| An old base went although its replacement was damaged | The sweep only listed the new files | It reads them, and asks for a new base if one is lost | `BucketOwnershipTest` |

**Cost.** After all log nodes' hosts have rebooted at once, the bases from before stay until `baton purge --own-bucket`. Each base is read once. A bucket of 0.4.0 that has lost every file still passes for a wrong one, and takes the same command.

`anOldBaseStaysIfItsReplacementIsNotWhole` expected the old base to stay for 5 s, in which the lost one is now replaced. Its successor checks at each deletion that a whole, later base can be read.
