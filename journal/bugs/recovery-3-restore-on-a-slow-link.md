# recovery-3: a restore never ended on a slow link

**How it showed.** Three workers with empty disks shared 6 Mbit/s to the log. In 150 s, 99 MB crossed the link for a state of 12 MB, and nothing was answered.

**Cause.** A record has up to 1 MB, and a fetch had 700 ms. Its bytes were then thrown away, and the next try had the same limit. Four fetches ran side by side,
and after 6 s of that the worker took itself to be cut off from the log.

**Fix.** Once a read of records has timed out, such reads wait 30 s, until one is quick again (`KafkaClients.read`). After a failure a restore fetches one step at a time,
and adds another for each quick one. Only the time between failures counts towards being cut off, and not that of a read under way. The same restore now moves 18 MB, and ends after 38 s.

`baton restore` had the same fault in the other direction. It appended 4 MB at a time, which 6 Mbit/s cannot carry within the producer's 5 s, and so gave up on a backup of 12 MB after 113 s.
It now begins with one record, and appends more at a time only while that is quick (`SteppedLog`, tested in `LongRestoreTest`).

**Test.** `RestoreTest.afterAFailureOneReadIsMadeAtATimeAndItsTimeIsNoTrouble`. `SlowLinkTest` shows the longer wait of Kafka's consumer, against a fake broker that answers slowly.

**Cost.** After a failed read, a second fault can hold a restore up for 30 s, unless a log node is replaced or the leader dismisses the worker first.
A link that cannot carry one record in 30 s is still too slow.
