# outside-5: the parts of an upload differed in size

**Found by** an independent test of what Baton assumes about other systems, `outside-5`.

**How it showed.** A service that, like Cloudflare's R2, wants all parts but the last to be of one size refused every file of three parts.

**Cause.** A part ended where a write ended, and parts grew after 500.

**Fix.** Parts are cut at exactly 8 MB, or at a larger size that is chosen once for a base or a merged file of over 20 GB. The size of a run's deltas is not known beforehand. If such a file passes 40 GB its parts still grow, since an object has at most 10,000, and such a service then refuses it.

**Test.** `BucketFaultsTest.allPartsButTheLastAreOfOneSize`. R2 itself was not tried, nor a file of gigabytes.

**Cost.** None.
