# The rare bugs of 0.3.1, and the attempts on the hard ones

This follows [the later fixes](later-fixes-0.3.1.md), from bbe0f5a6 on. Everything ran on one host of 32 cores, whose load was mostly 50 to 180. The main job was not timed again.
[The known issues](../../docs/known-issues.md) have what is open.

## What was said to be impossible

| | outcome |
| --- | --- |
| A structure of your own misses keys after a deploy | [Generated calls](../385-generated-calls-across-a-deploy.md) refuse 25 of 29 such edits. They also refused 10 of 34 edits that were written to provoke them |
| `==` on strings in a library | [Built and dropped](../386-identity-of-strings-in-libraries.md): it broke 4 of 13 correct programs |
| A crash beside a silent log node, `check-6` | [Fixed](../390-tentative-pledges.md), unless the host restarts too |
| Damage beside an old disk; old forks; disks of an earlier log | [Narrowed](../391-what-old-log-disks-give-away.md). The first does not work with five nodes |
| An empty worker that starts first; garbage at the end of two copies | [Built and removed](../392-what-only-a-missing-witness-knows.md). A safe rule for the second is possible, and not built |
| A ring of cuts | Fixed |
| Keys with one hash | [A prototype](../399-a-keyed-placement.md), not integrated |
| Digests of large, busy entities | [Built and dropped](../405-digests-of-large-busy-entities.md): 4 to 20 times slower |
| An entity that cannot be encoded | Its calls abort, unless no digest covered the write |
| Wrong clocks at a cold start; an effect's ID after a restore | No fix is possible ([407](../407-what-only-clocks-can-order.md), [413](../413-effects-after-a-restore.md)) |
| A record that was read but never acknowledged | Not attempted |

## Independent tests

[Their sheets, scripts and checkers](independent-tests-0.3.1.tar.gz) are kept. The first three took an hour each, and the others half of one.

| of | finds | caused by a fix | open |
| --- | --- | --- | --- |
| a record against the promises, `audit` | 1 | 1 | |
| workers' disks, TLS and a foreign Kafka, `disks` | 5 | 0 | |
| the operator's procedures, `desk` | 2 | 0 | 2, after a restart of the worker |
| generated calls and dry runs, `placement` | 4 | 4 | 1, 4; 3 is an upgrade step |
| the review of initialisers and Kotlin, `initials` | 6 | 4 | 4; part of 6. The fix of 1 lets a folded `n > 4` through again |
| exact arguments, stores and purges, `exact` | 4 | 2 | 3 |
| the log's fixes, `pledges` | 1 | 0 | 1, a loss |
| unmerged changes to membership, `splits` | 2 | 2 | neither is in the product |

No independent test has had the fixes of `placement`, `initials` and `exact`, those of `heaps-1`, `5` and `6` and `meters-4`, or 060de4c0, 913ac690 and 114db573.
The tests of the fixes of `heaps` and `meters` were not seen to fail first. No real restore has lost a file to a backup.

## Scripts and the recording check

On cdc3b651, 52 of the 54 scripts of rank 1 held. `fleet-1` and `fleet-3` could not judge, since their clusters did not start in time on four crowded cores. Ranks 2 and 3 were not run together.
`check-6` held, with and without its trigger.

| plan | seed | code | broken |
| --- | --- | --- | --- |
| `mayhem` | 91001 | bbe0f5a6 | |
| `cold` | 70815, 91001 | bbe0f5a6 | P13: 32 s and 75 s |
| `cold` | 70815, three times | early forms of [398](../398-disputes-between-hosts.md) | P13: 33, 52 and 68 s; once P11. Five more runs were cut short |
| `cold` | 70815 | the last form of 398 | P66, by the broken status below. The longest wait was 22 s |
| `default` | 93011 | about 370b9008 | P13: 33 s, beside a run of CI |
| `storm` | 93012 | about 370b9008 | |

## What went wrong

- **The fix of P13 is undone.** With it, one seed of 1,000 left requests unanswered. Nobody has found out whether it caused that, or only moved the seed's draws onto an older weakness.
- **The fix for a lone leader on a narrow path is not merged.** It needs two changes to the fault campaign, which has not run with the latest code.
- a9991ebb broke `baton status` until aa12eabc.
- `ConsoleOutageTest` failed in about half of its runs. By reading, an idle worker does not notice an outage if the last log node leads the control stream. The test now sends a call.
- `FaultCampaignTest` meets some rare paths once in 2,000 seeds, and now runs more seeds until it has met each. [Page 416](../416-tests-that-had-been-weakened.md) has the other changes to tests.

## Formats

| first written by | what |
| --- | --- |
| 1961c87f, 7c76fd9f | a logged call's flag for exact objects; the mark and the detail of unsigned numbers. Both need compiler version 2 |
| 0cc4bcc4, 312e5c0f, c54035cf | resources in jars of compiler version 2 |
| ba6763d7, e9665be0 | a log node's tentative pledge; its file `baton-elections` |
| 060de4c0, a9991ebb | a request on a log node's third port; a report's generation. 0.3.0 ignores both |

## Leads

- A read of 20,000 cold keys had no answer for 70 s, and starved other calls.
- A deploy with a very slow comparator did not end in 240 s on an idle cluster.
- `cluster up` with another `--workers` restarts every worker at once.
- By reading: a purge may miss a log node that leads no stream; a second cut during a purge hides the first; a cold start skips the comparison of last records after one failed read.
- Workers log a corrupt message with no damaged disk.
- An enum's `==`, or `addAll` into a typed list, can get a deploy refused. A Kotlin argument with only a `var` of type `UInt` is B014.
