# The only way past a replay that differed gave up acknowledged requests

**Found by** a reading of the manual against the promises, and then shown by each of `programs-1` to `programs-4` and `engine-1`.

**How it showed.** The message offered only a restore to before the batch. It could not say what differed, or in which request.

**Cause.** A batch had one sum for its replies and writes, and nothing let a replay go on.

**Fix.** From cluster version 18 a batch has [notes](../590-one-digest-and-a-way-on.md) that tell wording, replies and writes apart. Other wording is reported and passed. Any other difference stops the workers until `acceptReplayBefore` is set, and each is then reported.

**Test.** `DigestCheckTest`, `ReplayDifferenceTest`.

**Cost.** One byte for each call and about 20 for each batch, the text of the JDK's aborts, and a second hash of each reply.
