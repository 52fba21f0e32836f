# Open: a standby is still being built when the simulator audits the disks

    bin/baton simulate faults --trace --seed 26730

**How it showed.** Of the first 100,000 seeds this one alone fails, with "the standbys have other keys than the owners". The owners hold the serial run's state, and the standbys lack 70 of its 249 keys.

**Cause.** The faults end at 9.7 s, and worker-0 finishes fetching its standby partitions only at 14.3 s. The audit comes before that, once the log has been quiet for a while.
In a copy that audits again after one more quiet spell, the standbys equal the owners. We have not found out why that fetch takes so long, and so whether the worker or the audit is at fault.

**Fix.** None was tried.

**Test.** `FaultCampaignTest.knownIssueAStandbyIsStillBeingBuiltWhenTheClusterHasFallenQuiet`.
