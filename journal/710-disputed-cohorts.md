# Cohorts that dispute their objects go to one host

```sh
mvn -pl verification/conformance -am test -Dtest=SlowLoansTest
```

## The problem

Chains that pass one of several hot objects, and take their later keys from it, sometimes [fell to 83 a second](bugs/ledger-1-accepted-chains-waited.md) and stayed there.
We printed each [cohort](340-cohorts.md) of a simulated run that collapsed. Two hosts each had some of the hot objects, and 40,000 of the 100,000 cold ones. Each cohort took its whole lease, and finished about ten of its 300 members.

A member that meets another host's object is struck. That changes the keys of all members behind it, so their objects are fetched again, in five more round trips. What was fetched before then lies in the other host's way.
Waiting longer for such an object cannot help, since the other host has often used it at a later position. Two cohorts of k members with 9 objects each meet about 81 k² / 100,000 times, so only about 35 members run between two strikes, even on hosts that keep nothing.
The runs that did not collapse were those whose hot objects had come to one host by chance.

## The rule

**If a cohort leaves a crowd, and other hosts have meanwhile wanted more of the cohorts' objects than requests have finished, the crowd goes to the highest host.**
It pulls its hot objects there, as any request does that has moved often, and their other requests follow. The host sends home what it had fetched for them. `Parting` leaves a group where it is while its requests write objects that a cohort fetched and others have used.

Both sides are counts, so there is no time or constant to tune. New objects do not count, so hosts whose keys come from their own counters stay apart. So do hosts that finish many other requests, or whose chains seldom meet.
No message changes, and a request moves this way only upwards.
