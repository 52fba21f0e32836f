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

`default` ran without the patch. The first four ran with an early form of it, in which one constructor no longer called a method that assigns the added field. Up to 64007, the keys of runs moved on every 8 s.

## The breaks

- **The feed** showed a waiting run as cancelled, and a reader never got past a deploy. cc7600a3 and 74e32695 mend those. All 91,288 transactions that the feed did give under the migrated code agreed with the twin.
- **P13** is the known issue of long chains under overload. A chain waited 54 s and a walk 46 s, and plain sales 52 and 48 s. The cluster ran only 234 and 928 requests a second, and was never silent for over 1.3 s.
- **P141 is open, and its cause is not known.** One of 1,088 calls through the load balancer failed. It went to the ready leader 0.8 s after a planned change, and got nothing for 9.6 s, while later ones took 1 to 2 s.
  It failed 5 ms after that leader won the next planned change, and was never logged. Its retry committed once. The record does not say whether it got a 503 or lost its connection. A judge of another record shared one of that cluster's cores.

## Planted errors

| record | found | the others |
| --- | --- | --- |
| sampler 64003 | 21 of 23 | One was missed, since the longer wait at the end had made its plant harmless. Once mended, it was found. One found no line to change in so small a record, and was found in rolling 64007. |
| migrating 64002 | 6 of 7 | One was aimed at the export that this record's feed never reached, and was found in the other export. Each had to add to the record's own breaks. |
