# The two schedulers side by side

**To repeat it:** `bin/baton mix onsale:2500000 --urls ... --warmup 0.3 --no-check`, and likewise for the other mixes, against a cluster of each commit.

Repair is 6c2e9c7, and deferral is 4d66de2 unless a row says otherwise. [The raw output](results/deferral) has every run, the
failed ones too. [The page before](62-deferral.md) has the design.

## Mixed traffic on nine machines of four cores

Each mix had its own machines, on which the two ran in turn. To save time the sets ran side by side, so compare along a row and not down a column.

```sh
bin/baton mix onsale:2500000 --urls ... --warmup 0.3 --no-check              # flat out, from 400 clients
bin/baton mix onsale:2500000 --urls ... --warmup 0.3 --no-check --clients 800
bin/baton mix onsale:2500000 --urls ... --warmup 0.3 --no-check --rate HALF_THE_BEST
```

| answers a second | repair | its longest silence | deferral, three runs | its longest silence | target | twice the clients | p99 at half the peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `onsale` | 38,260 | 2.3 s | 117,208 and 118,570 | 0.6 s | 100,000 | 125,853 | 280 ms |
| `onsale-with-reports` | 2,537 | 7.3 s | 129,153 to 141,592 | 0.3 s | 100,000 | 122,523 | 158 ms |
| `festival` | 8,279 | 4.5 s | **76,055** to 87,991 | 0.6 s | 85,000 | 91,969 | 255 ms |
| `hot-buyers` | 26,159 | 1.8 s | 93,329 to 100,842 | 0.5 s | 85,000 | 97,783 | 154 ms |
| `exchange` | 4,289 | 6.1 s | **82,273 to 99,685** | 0.5 s | 120,000 | 96,812 | **301 ms** |
| `social` | 180 | 12.6 s | **34,412 to 39,559** | 0.7 s | 60,000 | 34,008 | 421 ms |
| `shop` | 2,273 | 12.5 s | 70,700 to 74,246 | 0.5 s | 35,000 | 75,219 | 247 ms |
| `provenance`, at 01cf4e4 | 15,441 to 19,559 | 2.3 s | 21,338 to 31,069 | **1.2 s** | | | |
| `checkout` | 178,976 and 182,420 | 0.2 s | 149,308 to 181,187 | 0.4 s | four fifths | 151,601 | 154 ms |

- In the first seven rows, repair ran once, with no warm-up, and was stopped after 20 s. So it is at a disadvantage there. Deferral's runs without a warm-up gave 121,973 for
  `onsale-with-reports`, 80,901 for `festival`, 34,780 for `social` and 52,230 for `shop`. Those four are also the only runs here whose replies were checked, and they were right.
  The check of the other mixes ran out of memory or time on the driver.
- One run of `onsale` and two of repair on `checkout` printed nothing within their minute, set-up included. [The workers had started](73-recovery-time.md#starts-that-seemed-to-hang).
- Twice the clients cost at most a tenth of the median run. Against the best run, `onsale-with-reports`, `social` and `checkout` lost 13 to 16%.
- **`exchange` and `social` miss because nearly every request ends up in one huddle,** at about 8 and 20 µs each. Its host is idle while the others
  hop and plan, and they are idle while it runs. A cheaper huddle, or hopping for the next batch meanwhile, would be the next step.

Beside 40,000 checkouts a second, a report of 1,000 calls and a forecast of 30 million turns each second moved the p99 from 83 to 86 ms. In `raffle` and
`raffle-long`, whose keys cannot be guessed, every request ended, after at most seven attempts and 4.8 s.

On one 32-core host, from a cold start, [an outside checker's suite](results/deferral/one-host-suite.txt) found every reply right, but **passed only six of its seven mixes:**
`shop` was silent for 1.8 s. Other tenants held that machine up, its control most of all. Against a control from a quiet host, `festival`, `exchange`, `shop` and `social` would
miss their shares of the pure rate as well. There the long jobs moved the p99 of checkouts from 78 to 143 ms.

## Pure checkouts, where repair is still better

| sold a second | repair | deferral | share | runs |
| --- | --- | --- | --- | --- |
| one worker, overloaded | 71,136 | 88,944 | 125% | one of 6 s each |
| ten workers on 32 cores, overloaded | 197,762 | 160,266 | 81% | one of 6 s each |
| 128 machines, 420,000 offered | 381,618 | **249,513** | **65%** | one of 30 s each |
| 128 machines, 216,000 offered | 204,324, p99 418 ms | 202,716 to 203,909, p99 401 to 528 ms | | one of 30 s, and three of 60 s |
| loading scale 1 on those | 79 s | 20 s | | one each |

**We had meant to delete repair only once pure checkouts were within a fifth. We deleted it before we had been to 128 machines, and the peak there is 35% lower.** Of a
batch's 327 ms there, the hot huddle takes 194, at 7 µs for each checkout. Repair chose the quickest machine for that huddle, gave it a second thread, and made the orders
elsewhere. We have not measured which of those matters most. A profile of the huddle is flat: finding objects in its tables takes a fifth, writing back another fifth, and both are mostly cache misses.

On the same 128 machines, `onsale` answers 128,868 a second. An earlier measurement of repair, on others, gave 39,000.

## Faults on separate machines

Single runs, and each passed its audit.

| fault | workers, and requests a second | sales resumed in | p99 was normal after |
| --- | --- | --- | --- |
| the hot huddle's host loses power | 128, 216,000 | 0.55 s | 5 s |
| 20 ms of delay on one worker | 8 of 12, 100,000 | a stall of 0.3 s, when it was dismissed | 3 s |
| four workers are cut off | 12, 100,000 | **2.3 s** | about 7 s |
| four workers and a log node are cut off | 12, 100,000 | **6.65 s** | not within 17 s |
| every node loses power | 9, 80,000 | 9.65 s | 24 s |

Cutting off a third of the workers takes both copies of some partitions, which then come from the log's base. With the log node, that took 4 s.

**The return of those workers stopped sales for 3 s.** One had warmed up early, and was then told of no more snapshots while the others caught up. At the switch everybody
waited while it fetched 113 MB. It is now kept up to date (5e207b9), and a similar return took 0.27 s. `JoinTest` pins this.
