# Cohorts: a floor under a host's throughput

```sh
mvn -pl verification/conformance -am test -Dtest='ChangingKeysTest,SlowLoansTest'
```

## The problem

A struck request fetches what it lacked, and tries again at another position. If its keys come from the time or a counter, they have changed by then.
After 18 strikes it became overdue, barred the hot object, and fetched alone. So the cure for starvation [caused a collapse](bugs/core-4-keys-that-change-between-tries.md) whenever many requests needed it.

## Options

| option | result |
| --- | --- |
| Create an entity without its absence in hand, and check afterwards. | Not built. One key that exists would undo every later request of the host, and keys of existing entities would still collapse. |
| Overdue requests get half of a host's time. | In an earlier trial the longest chain waited 16 s. Applied to all requests, it starved some. Each request still takes a round trip of its own. |
| More patterns in `ReadAhead` and `LookAhead`. | Not built. They find only keys that are the same for all requests. |
| **A batch keeps its positions, and fetches for all its members.** | See below. |

## The rules

- A request joins a cohort if it waited for an object that no run then used, or has waited 18 times behind others for the same object.
  So does one that is about to become overdue while another request of its host is overdue or in a cohort.
- A host has one cohort at a time, with its 500 oldest such requests. They run in order. When one misses an object, the batch pauses.
  A dry run of the rest, on copies and at their real positions, finds their keys, and all are fetched in one round trip.
- A cohort waits only for answers that owners give at once. A member whose object is refused or delayed is struck as usual, and may then become overdue.
- A cohort lasts one lease, 500 ms, at most. If its oldest member has not run by then, that is struck. So every request still ends.
- The other batches then get as long as the cohort took, or eight times that, up to a lease, if they have more requests.
- A slow host runs requests alone in any case. There, one fetch in vain makes a request overdue.

## Results

In simulated time, 10,000 calls come to one object within 2 s, with round trips of 4 ms. These are the seconds until the last answer.
The right column was taken before the last change under "Wrong guesses", since which the test has only required under 6 s.

| the other key is made from | before | with cohorts |
| --- | --- | --- |
| the request's ID | 2.0 | 2.0 |
| an argument and the time | over 120 | 2.2 |
| an argument and a counter | 96 | 2.2 |
| a running total | 45 | 2.3 |
| the value of an entity that a counter chose | 106 | 3.1 |

Of 6,000 chains of 20 links through one object, some were unanswered after 120 s in three seeds of 20. The longest now waits about 2 s on most seeds, but [some still collapse](#long-chains-still-collapse).

On real processes, with four crowded cores, `core-4` sold about 2,000 a second by time and 3,500 by number, beside 8,200 by ID. It had been 150 and 280.

Other traffic was timed alternately on an idle host of 32 cores, with `bin/baton mix NAME:COUNT --workers 4 --warmup 0.3 --no-check --no-timed`.
The runs took only 1 to 5 s, and their replies were not checked. These are thousands of answers a second:

| mix | before | after |
| --- | --- | --- |
| `onsale:600000` | 158, 156, 169 | 157, 153, 155 |
| `exchange:200000` | 89, 84, 85 | 106, 87, 103 |
| `unguessable:100000` | 72, 63, 70 | 68, 72, 71 |
| `raffle-long:50000` | 7.6, 7.8, 13.0 | 6.6, 10.1, 7.8 |

The two runs of `onsale` that had cohorts had a p99 of 493 and 527 ms, against 371 to 430 before. One of `raffle-long` was silent for 2.6 s, against 0.9 at most.

## Wrong guesses

- **Members kept their luggage.** Scouts had taken objects by stale counters, and those were what other members needed. The last row above took 8.3 s, until members unpacked.
- **A dry run went only as far as the last one had proved right.** That left chains almost serial: the longest waited 75 s, and in one variant over 120.
  Even its wrong guesses bring the host objects that later chains use. So it now stays deep while it finds keys, and what it fetches stays for eight sweeps.

## What is left

- Such a request is struck twice, and has a dry run. It costs two to four times as much as one whose key holds still.
- Every request of the host waits during a cohort's round trips, even those for other objects.
- If each chain depends on the end of the one before, and their objects do not fit the host, each link still takes a round trip, in half of the host's time.
- Requests that share few cold objects still thrash where a loan takes a quarter of a second. They wait for recalls and are hardly ever struck, so no cohort forms. Nothing was tried.
- The fall of sales when [a new object becomes hot](244-why-hot-events-collapsed.md) was not reproduced. A queue that waits 18 times in a convoy now forms a cohort.

**On real processes,** an independent test ran traffic in which 8% of the calls have changing keys, on three workers and four busy cores, in turn and with every reply checked. 6bb318af did 2,000, 2,100 and 1,900 calls a second, and 0.3.0 did 3,100, 2,800 and 2,900. The longest waits fell from 3.6 to 3.9 s to 2.1 to 2.8 s. That compares whole builds, so the digests are in it too.

## Long chains still collapse

The first 20 seeds of `SlowLoansTest` had passed by luck. At 4dfdaf54 one took 117 s. At a0914db9, 13 of 110 seeds had a walk of over 30 s, and several of those were never answered.
It was [fixed later](bugs/long-chains-split-between-hosts.md), and not in the way that this page proposes.

Seed 20, which took 51 s, was traced batch by batch:

- The hot object moved to a second host, with 5,978 requests. The first host kept 21 requests and about 1,000 objects, and closed no traced batch for 47 s.
- Meanwhile most cohorts of the second host used their whole lease, and finished at most a few dozen of their 500 members. Their dry runs had shrunk to 16 members, and found one to four keys.
- There were 29,160 recalls, 1,234 of them of pinned objects. Seed 1, which was timely, had none.
- Once the queue had moved to the first host, it ended within 3 s.

The likely cause is that the older requests left behind pin links while they wait for the hot object. A member that meets such a link is struck, which changes the keys of all behind it, and so spoils the dry run.
That is not proved, and may not be all: seed 100 took 113 s with only 866 recalls.

No fix was tried. The first to try is that a chain which loses its first object unpins the rest, as a barred one does in `Chases.barred`. Judge it on at least 100 seeds.
