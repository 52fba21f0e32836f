# The first fixes for 0.4.1

The worst bugs of 0.4.0 (bec99a1b), and what independent tests found meanwhile. Models wrote the fixes and the tests. Each bug has a page under [bugs](../bugs/README.md).
All runs shared a host of 32 cores whose load was about 100, so no time here is a figure, but for [the cost](cost-of-first-fixes-0.4.1.md).

## The known bugs

All 48 scripts of rank 1 held after their fix, mostly once, and on that fix's own build. So did 34 of lower rank.

| part | rank 1 | lower ranks | not done |
| --- | --- | --- | --- |
| takeovers and load | `limits-2`, `ledger-1`; dismissals, in the simulator only | | The run on 128 machines. `ledger-1` holds mainly by refusing four calls in five, so the collapse of long chains is only reduced. Budgets, and `members-1` to `-6` |
| replay | `programs-1` to `-4`, `engine-1` to `-3`, and a way past a replay that differs. The six folders that 0.4.0 left stuck open by themselves | | `engine-4`. No write to a large, busy entity is hashed now. A retry of a call from before version 18 can get another wording after a replay |
| the log | `spools-1` to `-5`, `limits-1` | `spools-6` | [Spools are off](../601-spools-are-off.md), but not yet retired. The limits of the log that look fixable |
| buckets | `limits-3`, `-4`, `vault-1`, `-3`, `-4`, `-6`, `-10`, `-12`, `-13` | `vault-2`, `-5`, `-7`, `-11`, `public-1` to `-5`, `-7`, `-8` | `vault-1` and `-4` held three times, where five were wanted. `vault-8`, `-9`. Ten minutes with the bucket down, TLS on a real server, and the simulator's check at every deletion |
| deploys | `releases-1` to `-3`, `-5` to `-11` | `releases-4`, `-12` | K87, K89, K90, K93, K94. `evolve` is not in the project |
| connectors and access | `connectors-1` to `-5`, `-10`, `-11`, `-14`, `-16`, `-17`, `access-1` to `-3`, `-15`, the console's reload | `connectors-6` to `-9`, `-12`, `-13`, `-15`, `-18`, `access-4` to `-12`, `-14`, `-16`, `-17` | A user's dated ID (K106), and some swapped views of maps (K101). `access-13`, `ledger-2`, the rest of the console, and a real issuer |

The open ones are in [the known issues](../../docs/known-issues.md). Most have a test that is expected to fail.

## The independent tests

[The archive](independent-tests-0.4.1.tar.gz) has each test's sheet, scripts, checkers and leads.

| folder | of | finds | state |
| --- | --- | --- | --- |
| `core` | 0.4.0: the core, with a record of 137,000 requests | 4 | two fixed. Five or six log nodes outlast less than they should (`core-2`, `-4`) |
| `edges` | 0.4.0: clients and connectors | 8 | fixed |
| `tools` | 0.4.0: the operator's tools | 2 | fixed |
| `rollout` | the fixes to deploys | 7, of which 2 came with them | fixed |
| `echo` | the fixes to replay and retries | 4, of which 3 came with them | fixed |
| `rim` | the fixes to connectors and access | 7, of which 4 came with them | fixed. `rim-2` no longer changes the user's table, but stops the sync as 0.4.0 did, so its script still fails |
| `mended` | the fixes to spools, takeovers and buckets | 4, of which 3 came with them, or seem to | two losses, which no longer happen under the defaults. All four scripts' causes are open |

Nobody has yet tested the fixes of the last four rows, the fixes of `core` and `tools` in depth, or a takeover by outlines among more than three workers outside the simulator and `limits-2`.

## The check of the promises

Nine plans ran once each on 0fc1b51e, where spools were still on, with about 780,000 request IDs: `upgrade` and `reopen` from 0.4.0, `default`, `storm`, `rolling`, `spools`, `mayhem`, `failovers` and `chilled`. None broke a promise, and `check/README.md` in the archive has each.
P13 held narrowly: on cold workers a long chain waited 28.4 s, where 30 are allowed. A log node that stops may print a harmless `NullPointerException` of its task `spool-notes`.

## Tests that changed

`rim/TESTS.md` in the archive is an independent reading of every changed test up to 0fc1b51e. Of the eight that it found looser, five have [bounds again](../bugs/tests-that-failed-by-chance.md), and the probe of empty arrays is narrower.
`RollingUpgradeTest` is still looser on a crowded host, `HashDiskTest` cancels no scan, and `WriteDigestTest` lost a case with the check that it tested.
Nobody else has read the later changes to `MigratedIdentitiesTest`, `ClientValuesTest`, `FeedAndBackupTest`, `SyncTest`, `CommitByMajorityTest` and `SettledCutTest`.

Some new tests were never seen to fail without their fix: `SearchPassTest`, `ReleaseStoriesTest`, `RefusalsUnderLoadTest`, `DigestCheckTest`, `ReplayDifferenceTest`, `AccessRulesTest`, `SpoolRepairTest`, `RecentCallsTest`, the buckets' tests on real processes, and three cases of `SignInTest`. Their bugs' scripts were.

## Formats

Cluster version 18 and compiler version 4 begin at 23fbe3d4. No release has them yet.

| what | first written by | goes by |
| --- | --- | --- |
| notes on replies in a batch; reworded aborts | a4447d73 | version 18; compiler 4 |
| a jar's migrations and their history | 6ed42514, final in 7c1e3ac2 | compiler 4 |
| the terms of an ID's first call | d70823e6 | compiler 4 |
| landmarks in a leader's record | f807ed9f, final in 0b37f401 | nothing, since 0.4.0 skips them |
| notes in spools | d09189e5 | nothing, though `mended-2` shows that 0.4.0 copies them |
| a bucket's site and vouchers; files named by content | d80d0b8e, de892e14 | nothing |
| a joiner's proof | ec40182b | required from version 18 |
| a consumer's epoch | b90b3052 | compiler 4 |
| the form of the copy's tables | fbee3870 | nothing. A sync of 0.4.0 cannot read it |
