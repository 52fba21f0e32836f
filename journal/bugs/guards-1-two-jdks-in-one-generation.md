# guards-1: after a crash in a rolling upgrade of the JDK, neither JDK could replay

**Found by** an independent test of the guards, `guards-1`.

**How it showed.** One of three workers was upgraded to a JDK with other rules for a zone, and another was killed. Every worker then stopped, on the old JDK and on the new. The restore that was left gave up 60 to 100 acknowledged requests.

**Cause.** The calls since the last snapshot had run partly on each JDK, and one call could even have run on both.

**Fix.** Each member tells the leader its *environment*: the JDK's release, and a checksum of its rules for zones, its overrides of currencies, and the options that change results.
The leader picks one for the generation, and every batch names it. It is that of the batches to replay, if any member has it, and else the commonest.
The other members are *foreign*. They own partitions and admit requests, but their hosts get nothing, a traveller that has run there does not stand, and they get no lane of a replay.

| option | why not |
| --- | --- |
| Refuse a worker on another JDK | It ends rolling upgrades, which the manual promises |
| Keep such workers waiting outside until they are the majority | They are never ready, so `baton status` and a supervisor's rollout would wait for ever |
| Log who ran each batch, and replay it on its own JDK | A replay would need both JDKs alive, and a traveller runs on several workers |
| Put the environment in the roster | A leader of 0.3.0 drops the field, and later rosters copy their members from its one |
| Never replay on another JDK | After an unattended update and a loss of power, every cluster would need its old JDK, and so would every old backup. A complete digest makes that needless |

**Tests.** `JdkUpgradeTest` and `JdkEnvironmentTest`. Every sixth seed of `simulate faults` starts each process on one of two JDKs.

**Cost.** While the JDKs differ, as few as half of the workers run all calls, and a request that meets a foreign owner goes to a host. Each manifest is about 20 bytes longer.
A batch whose digest is incomplete stops a worker on another JDK even if it would replay alike, until an operator brings the old JDK or sets `replayOnAnyJdk`.
The new fields are hints that 0.3.0 ignores. Beside a worker of that release, all members run calls, as before.
