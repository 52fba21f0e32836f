# Attempts to break indexes and `baton each`

**To repeat what was found:** `ResumedJobTest`, `EachCommandTest` and `IndexDeploysTest`.

A second reader tried the work of pages 138 and 139, with programs of its own on `baton dev` and on three workers. Indexes gave no wrong answer. The command had four faults.

## What broke

| attempt | result | now |
| --- | --- | --- |
| A file of one line, run again with a blank line above it | The call ran twice, and the command reported success. | Blank lines have no number in an ID. |
| A line inserted or removed among the calls that were in flight when a job stopped | Found by reading, as page 139 feared. The binary search misses calls beyond a gap, so a line could move into the gap and run again. | The command finds every call that has run, and has all those confirmed before it makes another. |
| 6,000 calls of about 5 ms on one entity, with `--timeout 5` | All were sent at once. The command gave up on a healthy cluster at line 50, and the calls went on running. The default would do the same with 32,000 such calls. | About a second's calls are in flight, and a call fails only if no other was answered meanwhile. 3,000 pass with `--timeout 2`, and after a kill they ended within two seconds. |
| A workflow that deletes its entity, and then looks it up | It aborted, but counted as `gone`, with exit status 0. | An error with a trace is an abort. |

## Finding the calls that have run

| option | |
| --- | --- |
| A digest of the file, kept in the cluster | There is no call that only stores one, and it would forbid adding lines. |
| Single look-ups around the place where the job stopped | Up to 64,000 HTTP requests, each with its whole reply. |
| Look up every ID | A new job of a million lines would pay for a million. |
| **Look up in bulk from the start, until a gap is longer than any run could have left** | Chosen, with `POST /v1/requests`. A run goes no further past an unanswered call than that call's own number, and from 100 to 32,000. So a new job costs 100 look-ups. |

The search goes past the end of the file, since removing lines moves the last ones up. It also replaces the guess, by position, of which replies count against `--rate`.
It cannot see a call of the stopped command that is still queued, which is one more reason to keep that queue short.

An import of 500,000 lines into a cold `baton dev`, on four shared cores, took 12.7, 13.5 and 11.8 s before, and 12.7, 12.3 and 12.2 s after, in turn.
A finished job of 300,000 lines took 11.5 s to repeat, against 7.5 s for its first run.

## What held

| attempt | |
| --- | --- |
| 150,000 operations with keys of every kind, with NULs, lone surrogates and prefixes | The order was that of a comparator written from the manual. `differ` cannot judge this, since both sides share the encoding. |
| 2,959 fills, pages and takes from either end, on a tree of up to 50,187 keys that was emptied 68 times | Each equalled a sorted set's. |
| Pages of 1,000 values of 4 KB, keys of 8,000 characters, and 1,000 entries in as many leaves | None met a limit. |
| Indexes in constructors, comparators, streams, `hashCode`, enums, arguments' records, fields and runs | They equalled the uncompiled classes. A static initialiser and a wait's condition are refused. |
| 60,000 lines that add to a queue, a scattered index and a unique one, while others take and some abort. The command was killed, two workers were killed, and the code was deployed | Every entry was where it should be, once. So was each of 55,500 calls on the listed entities. |
| Deploys that widen or drop a record's field, change a static's type, remove an enum's constant, rename an entity or make it `Deletable`, and that stop using an index or a run's page | Each was read rightly or refused. A purge removed the dropped field from every file, the export had no node, and a restored backup had its entries. |
| 16 keys such as `""`, `..`, a line break and 1,024 Chinese characters; names that are not ASCII; `--rate`; dated and expired jobs | As the manual says. |
| 90 ways to save three small files | Each was read, or refused with its line, but for the lines below. |

## What is left

- A heading or a title above keys counts as `gone`, with exit status 0, and the command names it. So does a key in another Unicode normal form. Neither can be told from a deleted entity.
- A deploy reviews the type only of an index that a static holds, since elsewhere Java has erased it. It also lets a record of values become a class. Calls then abort, and nothing is lost.
- An entity that stores an `Index.Range` in a field of type `Object` stops any deploy that uses no index, and the advice, to keep the class, does not say how.
- The wait of 30 s on page 138 was not traced.
