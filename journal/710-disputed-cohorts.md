# Requests that dispute their objects go to one host

```sh
mvn -pl verification/conformance -am test -Dtest=SlowLoansTest
```

## The problem

Chains that pass one of several hot objects, and take their later keys from it, sometimes [fell to 83 a second](bugs/ledger-1-accepted-chains-waited.md) and stayed there.
We printed each [cohort](340-cohorts.md) of simulated runs. A member that is struck changes the keys of all behind it, so their objects are fetched again, in five more round trips. Three things kept striking members.

1. **Another host had the object.** Two hosts each had some hot objects, and 40,000 of the 100,000 cold ones. Each cohort took its whole lease, and finished about ten of 300 members. What it had fetched in vain then lay in the other's way.
   Waiting longer cannot help, since the other host has often used the object at a later position. With many hot objects hardly any cohort formed, and requests waited for each other's pins, [as in a flood](398-disputes-between-hosts.md).
2. **The lease ended.** With round trips of 150 ms it lasts for three, and a chain needs nine. One host alone then finished five requests a second.
3. **A request in the host's own queue had the object as luggage.** That queue stands still during a cohort.

## The rules

**A host that loses more cold objects than it finishes requests sends those that are held up to the highest host** (`Disputes`). They are a cohort's crowd, and any that lack an object after a lease. They pull their hot objects up, and the losing host pulls none down.
New objects do not count, so hosts whose keys come from their own counters stay apart. `Parting` leaves a group alone while its requests share what cohorts have fetched.

**A host does not cut its own crowd's cohort short.** Each of the first 32 round trips renews the lease, up to eight leases in all. A queued request unpacks what the cohort has asked for.

No message changes, and a request moves by the first rule only upwards.

## Each change

These are simulated seconds until the last answer, for each seed that ran. Each row adds to those above it. The chains are 8,000, through four hot objects on three workers unless it says otherwise.

| | round trips of 20 ms | 32 hot, 8 workers | round trips of 150 ms | the flood, at 150 ms |
| --- | --- | --- | --- | --- |
| before | a collapse, 10, 12, 12, 11 | not ended | | a collapse |
| a disputed crowd goes up | 10, 10, 12, 9, 21 | | | |
| its host sends home what it had fetched | 10, 10, 12, 10, 11, 10, 12 | | | |
| `Parting` leaves it there | 9 to 11 in five | 6 to 14 in six | 5 a second | a collapse |
| round trips renew the lease | | | about 60 a second | |
| queued requests unpack | 7 to 8 in five | 7, 9, 13 | 65, 68, 71 | |
| any request that is held up goes up | | | | 15 to 23 in five, and 33 |
| a losing host pulls nothing down | | | | 13, 16, 22, the first being that 33 |

With 200 hot objects on 16 workers, a run did not end before the seventh row. After it, one on 12 workers took 12.5 s.

## What failed, and our wrong guesses

- **We first counted only the objects of cohorts,** and landed that. It passed the test, and left the collapses with slow round trips and with many hot objects. They showed only when we varied the timing and the load, and not only the seed.
- A renewed lease alone let strikes for luggage take all of the gain.
- Requests that went up came down again: their hot object stayed on a host that finished nothing, since requests that wait count as its weight.

## Cost

While a crowd's cohort fetches over slow round trips, its host's other requests, snapshots, effects and the feed may wait 4 s, where they waited half a second. Groups that share only cold objects share one thread until `Parting` spreads them.

`bin/baton fleet --mix NAME --workers 8 --rate 20000` ran once for each mix, before and after. These are the last of three seconds, in ms.

| | p50 | p99 |
| --- | --- | --- |
| `provenance` | 568, 626 | 1,129, 1,125 |
| `festival` | 45, 46 | 66, 64 |
| `social` | 54, 55 | 70, 73 |
| `railway` | 37, 36 | 47, 45 |

`checkout`, `onsale`, `hot-buyers`, `shop`, `signup`, `metering`, `exchange`, `clearing`, `maps` and `raffle-long` printed the same figures to the digit. The other mixes ran only with the first three changes, which sent none of their requests up.
That simulation charges no time for the processor, so it does not show what gathering costs a busy host.

## What is left

A cohort has 500 members and takes 10 to 25 round trips, so such chains run at about 120 a second where one takes 150 ms. A request is also struck twice before it joins one.
A writer elsewhere that touches the same cold objects still strikes members, and so does a member that aborts where its dry run did not.
