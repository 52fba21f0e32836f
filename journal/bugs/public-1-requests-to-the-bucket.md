# public-1 to 5, public-7, vault-7: requests to the bucket hung, were cut off, or left copies

**Found by** a test from other systems' public reports, `public-1` to `public-5` and `public-7`, and a test of the bucket, `vault-7`.

| how it showed | cause | fix |
| --- | --- | --- |
| One stalled upload over TLS stopped all bases, and `--follow`, in silence | The JDK's client cannot abort a write under TLS | Apache's client, with a limit on silence. `--follow` warns from a thread of its own |
| A base never ended at 1 Mbit/s | The 30 s were for a whole request | The same limit |
| Keys that may not list filled the bucket | Each try had a new random name | A file is named for its bytes |
| A purge left deleted values in an unfinished upload | A file of over 8 MB went in parts | A base's file takes one request |
| One lost response kept old bases for good | `NoSuchKey` counted as a failed deletion | It counts as done |
| A backup ended at 10 s of `SlowDown`, and a restore at a broken download | Three quick tries | Two minutes of tries once the service has answered, and a download resumes |

**Test.** `SilenceLimitedClientTest` and `BucketFaultsTest`.

**Cost.** A backup or a restore whose bucket goes away for good takes two minutes to say so. Unfinished uploads that 0.4.0 left stay until the bucket's own rule removes them.
