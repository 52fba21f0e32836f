# Seven ways to fetch a queue's next keys

```sh
bin/baton fleet --mix exchange --workers 8 --round-trip 1 --rate 50000 --runs 2 --counters
mvn -pl verification/conformance -am test -Dtest='ChangingKeysTest,SlowLoansTest'
```

## The question

`Convoys`, `LookAhead`, `ReadAhead`, `SerialFetches`, `Chases`, `Cohorts` and `DryRun` all fetch what a queue will need next. A review proposed to keep only the last two and `ReadAhead`.

## The method

A scratch build switched each off. Whole workers ran in simulated time, which other load on the machine cannot disturb, but which charges nothing for CPU. So runs of steps are counted beside the waits.
First 23 mixes ran with everything on. `checkout-with-reads` did not, since it had four requests too few. Each heuristic was then switched off in the mixes that used it most, which made 31 runs, and not in all. Each figure is one seed.

## Each has a case that no other serves

Waits are the median and the p99 in ms, of the second second unless it says otherwise.

| switched off | in | with | without |
| --- | --- | --- | --- |
| `Convoys`, and so `LookAhead` too | `unguessable` | 38, 48; 2.9 visits a request | 496, 837; 16.7 |
| | `raffle` | 34, 80 | 44, 823 |
| `LookAhead` | `unguessable` | 38, 48 | 127, 199 |
| | `festival`, first second | 59, 173 | 265, 753 |
| `ReadAhead` | `shop` | 38, 52 | 50, 114 |
| | `all-hot` | no runs ahead | one for each request, on the hot thread |
| `SerialFetches` | `raffle` | 34, 80 | 43, 1,062 |
| `Chases` | `provenance` | 594, 1,211 | 1,314, 2,178 |
| `DryRun`, without which a cohort fetches key by key | `ChangingKeysTest` | each case within 6 s | eight of twelve take 18 to 107 s |
| a cohort after 18 waits behind others | its case `byTotal` | within 6 s | 45 s |

**So all seven stay.** Our guess had been that `DryRun` could go, since no mix gains from it, or from cohorts at all. Only that test has keys which change between tries.

## One rule did harm

With cohorts off, two mixes were far quicker in their first second, and a third somewhat. We blamed the 18 waits, but without that rule nothing changed.
The cause was that a request held back in a convoy counted as having waited for that convoy's key. After two convoys it had "fetched in vain", though it had never run, and whole queues went into cohorts.

| first second | as it was | three fetches in vain, in place of one | **a request that has not run counts none** |
| --- | --- | --- | --- |
| `exchange` | 14,197, 16,710 | 156, 524 | 43, 350 |
| `metering` | 1,845, 2,305 | 105, 319 | 91, 205 |
| `shop` | 45, 314 | 45, 89 | 45, 89 |

That rule is deleted. The collapse depends on the seed: with another, the old code gave 39, 256 for `exchange` and 109, 688 for `metering`.
