# The simulator audited the disks while a standby was still being built

    bin/baton simulate faults --trace --seed 26730

**How it showed.** Of the first 100,000 seeds this one alone failed, with "the standbys have other keys than the owners". The owners held the serial run's state, and the standbys lacked 70 of its 249 keys.

**Cause.** The audit was wrong. It began once the log had had no append for 3 s, but building a standby appends nothing. That is paced on purpose, at a third of a core, and nothing promises when it ends.
This seed's tiny `maxUncutBytes` cut the restore into 29 steps, and slow jobs held up the first three. After the last fault the worker made a step about every 90 ms, as it should.

**Fix.** The cluster is idle only if no disk was written in the last of those three seconds either. The audit's checks, and the 45 s within which the cluster must fall quiet, are the same.
A standby that has stalled or has not begun still fails at the same moment as before. Only one that is being written then gets more time, and a worker that never stops writing now fails too.

**Test.** `StandbysTest` makes such a restore on purpose, and `FaultCampaignTest` keeps the seed.
