# The recording check before 0.4.0

Every run is listed, in the order of their starts. [Page 460](../460-checking-migrations-and-the-upgrade.md) describes the check and its patch. Each run had a new seed, four cores and the caches of `baton aot`, and none was repeated.
The host was overloaded throughout, and its hypervisor took up to 45% of the processor, so no time here is a figure. The load is that of the 32 cores at a run's start and end. The earlier release is 5fcdb458.

| commit | plan | seed | load | request IDs | held | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| c4222adb | storm | 64001 | 114, 373 | 25,713 | 58 | nothing broken |
| c4222adb | migrating | 64002 | 418, 72 | 75,898 | 83 | **broken:** P86, P87, P271, P357 and P376, by two faults of the feed. P77, P151 and P168 follow from its early end |
| c4222adb | sampler | 64003 | 373, 154 | 8,811 | 90 | nothing broken |
| c4222adb | upgrade | 64004 | 154, 140 | | | not judged: we stopped it as it began, to relieve the host |
| 951c44e3 | default | 64006 | 66, 74 | 134,448 | 82 | **broken:** P13 |
| 951c44e3 | rolling | 64007 | 66, 125 | 35,146 | 83 | **broken:** P141 |
| 951c44e3 | upgrade | 64008 | 125, 54 | 220,889 | 74 | **broken:** P86, P87, P271 and P376, by the same two faults of the feed. P77, P89, P151 and P168 follow from its early end. Its last deploy, of the migrations, was not judged |
| 951c44e3 | `upgrade-runs --steps crash-forward raise` | 64010 | 74, 153 | | | not judged: every step ended, but its reader never got past the last deploy in the feed, and we stopped it. It had three cores |
| 951c44e3 | reopen | 64005 | 74, 68 | 67,636 | 87 | **broken:** P87, P271 and P376, each time by a waiting run that the feed showed as cancelled. It first broke P2 too, by our twin's mistake |
| 035bbf24 | migrating | 64009 | 102, 70 | 136,737 | 85 | nothing broken in the whole record of its first cluster, with 572 stretches after a move. We stopped its restored cluster for lack of time, so the plan has not passed whole |

`default` ran without the patch. The first four had an early form of it, in which one constructor no longer called a method that assigns the added field. In 64002, 64003 and 64007, the keys of runs moved on every 8 s.
`storm`, `default` and `rolling` were not run again after the last fixes, and neither were `upgrade` and `reopen`. No other plan was run, and the patch's `sampler` is the only one with the annex that has passed whole.

## The breaks

- **The feed** showed a waiting run as cancelled, and a reader never got past a deploy. cc7600a3 and 74e32695 mend those. All 91,288 transactions that the feed did give under the migrated code agreed with the twin.
- **The upgrade** from 5fcdb458 went forward, back, and forward with kills, with no silence over 1.1 s. All 285,182 transactions up to its last deploy agreed with the twin. So did all 148,863 in `reopen`, through a stop, a power loss, three deploys and the restore of an old backup.
- **The sweep** after a migration held the next deploy up for five minutes in 64002, and for six in 64009. That is open.
- **P13** is the known issue of long chains under overload. A chain waited 54 s and a walk 46 s, and plain sales 52 and 48 s. The cluster ran only 234 and 928 requests a second, and was never silent for over 1.3 s.
- **P141 is open, and its cause is not known.** One of 1,088 calls through the load balancer failed. It went to the ready leader 0.8 s after a planned change, and got nothing for 9.6 s, while later ones took 1 to 2 s.
  It failed 5 ms after that leader won the next planned change, and was never logged. Its retry committed once. The record does not say whether it got a 503 or lost its connection. A judge of another record shared one of that cluster's cores.

## Planted errors

| record | found | the others |
| --- | --- | --- |
| sampler 64003 | 21 of 23 | One was missed, since the longer wait at the end had made its plant harmless. Once mended, it was found. One found no line to change in so small a record, and was found in rolling 64007. |
| storm 64001 | 29 of 30 | One needs a spell without faults, which this plan lacks. |
| migrating 64002 | 6 of 7 | One was aimed at the export that this record's feed never reached, and was found in the other export. Each had to add to the record's own breaks. |

Both cuts of 64009's record that were judged while it ran are left out above. The first showed breaks only past the point to which the clients had written their files, and the second, which ended before that, showed none.
