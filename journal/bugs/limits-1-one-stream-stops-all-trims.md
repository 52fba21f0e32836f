# limits-1: a cut between two log nodes stopped all trims

**Found by** an independent test of the limits, `limits-1`.

**How it showed.** With 40 MB of state, log disks of 2,429 MB were full within a minute of the cut, while requests went on at full rate.

**Cause.** Kafka confirms a trim only once every unfenced replica has followed it. The leader trimmed the streams in turn and gave up at the first failure, so it never came to the later ones. A purge had the same loop.

**Fix.** Each stream is trimmed by itself. An unconfirmed trim has still taken effect on every replica that can follow, and one that cannot does not grow. It is not counted as done, since that would hide the cut from the new alert, and let a purge claim too much. A purge goes on, and names those streams.

**Test.** `BasesTest.theLogStaysWithinAMultipleOfTheState`, with a cut replica.

**Cost.** Up to twelve trims are in flight at once.
