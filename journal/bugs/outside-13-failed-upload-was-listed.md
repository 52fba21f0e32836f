# outside-13: an upload that failed was listed

**Found by** an independent test of what Baton assumes about other systems, `outside-13`.

**How it showed.** A service answered `CompleteMultipartUpload` with an empty 200, and made no object. The backup printed a position, and its restore refused all of it for a missing file.

**Cause.** S3 sends that status before it knows the outcome. Amazon's client for Java takes a 200 without a body for a success, of any request, and `BucketStore` ignored the result.

**Fix.** An upload is finished only once the bucket lists the object with all of its bytes, whatever the response said. An entity tag in the result would have been cheaper, but says nothing when the response is lost. Every other response must have the part that is used: a tag, an upload's ID, or whether a page is the last.

**Test.** `BucketFaultsTest.anEmpty200FinishesNoUpload`, on a service in memory. No real cloud was tried.

**Cost.** One more request for each file. No format changes.
