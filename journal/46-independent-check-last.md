# A fourth independent check: TLS, damage, full disks and clocks

**To repeat it:** `sudo benchmarks/faults/run.py arcade` and `sudo benchmarks/faults/run.py probes`, on one host.

This checker wrote none of Baton and read none of its implementation. The tests came from the contract, the README and the
documents, and were aimed at what [the](26-independent-check-faults.md) [earlier](28-independent-check-final.md)
[checks](37-independent-check-again.md) had left out and at what changed last: the second thread for large huddles, and the
store's index in files.

**Result: one wrong answer and one outage, both fixed** (findings 1 and 2). After the last of those fixes, 11,392,895 requests
had no wrong, lost, repeated or stale answer. The last commit checked is `fe8397d`, and on separate machines `4a84ec7`. No
run was repeated to make it pass, and none is left out. [The raw output](results/independent-check) is kept.

## How

The applications are an arcade and a ferry (`benchmarks/faults/arcade`). Thousands of transactions in a batch meet at a
few hot objects of 1 to 200 KB, and each brings a player and a card of its own. They change collections of seven kinds,
create entities, race to create them, and abort after writing (8 to 20% of requests). Every hot object folds each visit
into a digest that its replies show, so one lost or moved effect spoils all that follow. The mix changes every 8 s. The
client uses batches, single calls and the Java client, hangs up early on one attempt in twenty, and at the end reads the
state back and asks every ID again. Every connection uses TLS, those to the log from the third run on.

The judge shares no code with Baton. It has its own `Entity` and its own undo, written from the contract. As a control we
spoiled a good record in 11 ways, such as a missing request, a wrong result, a retry that ran again and a look-up that
forgot. It named the broken rule each time, at the start and again with its last version.

## The claims

| claim | how it was checked | held |
| --- | --- | --- |
| 1. Nothing acknowledged is lost, even if all workers and one log node lose their disks, or all lose power | the state and every ID, asked at the end | yes |
| 2. Results equal a serial run; positions are unique; aborts are undone and caught exceptions are not | the uncompiled classes, in position order, give every reply | **but for finding 1** |
| 3. An ID takes effect once; retries and look-ups get the first reply; another call under it gets 409 | asked at once, while it runs, and much later, of any worker | yes |
| 4. Reads after an acknowledgment see it | a request sent after another's answer has the greater position; no look-up misses an answered ID | yes |
| 5. Failures delay or refuse, but never half-apply | as 2; every request is answered in the end | yes |
| `Request.time()` never goes back; clocks may jump | jumps from a day back to 30 days ahead, also with a blackout and an old disk | answers, yes; **service, not: finding 2** |
| `Request.random()` is the same in a replay | state depends on draws that the replies tell; no draw came twice | yes |
| What cannot be stored, or is too large, aborts and leaves no trace | an iterator, and 17 MB, left in a hot object | yes |
| A node on an empty, old, full or damaged disk stops or catches up | flipped bits, zeroed blocks, cut and deleted files, running and stopped | **but for finding 1** |
| A refused call never ran, and leaves its ID free | wrong tokens and unfit arguments under load, for a call that would spoil all later replies | yes |
| Each route takes only its kind of token; none is logged or stored; workers let in only their own authority | the 144 probes | yes |
| HTTP's sizes and statuses; a retry may be spelt differently; a bad entry is rejected alone | the probes | yes |
| The Java client retries elsewhere, and throws `InDoubt`, `Aborted`, `Rejected` or the workflow's own exception | over 1% of the load, and the probes | yes |
| A deploy is checked against every earlier version; a field that comes back is zero | the probes, across cold starts; deploys under load | yes |
| A second worker of one name is not admitted; stopped log folders are a backup; `baton dev` is durable | the probes; one run | yes |

## On one host

Each node had an ext4 disk of its own, which "power" shuts down without a flush; a file written without a sync was gone
each time. The host was busy (a load of 17 to 44), so no time from it is a figure. "Every fault" is the list in `scenarios/arcade.py`.

| commit | run | faults | requests | result |
| --- | --- | --- | --- | --- |
| `067daac` | a first trial | 3 | 440,245 | passed |
| `356334c` | full disks, damage, clocks, power | 22 | 1,039,605 | passed; finding 2 showed in the output |
| `f1f6e54` | blackouts, old disks, cuts, slow clocks, twice | | | stopped, unjudged: our mistakes 1 and 2 |
| `1574780` | the same, with the same seed | 20 | 812,415 | answers right; **finding 2** |
| `1574780` | slow clocks on all log nodes | 2 | 174,105 | answers right; **finding 2** |
| `6cf153c` | workers' faults, up to 12,000 a second | 9 | 1,725,805 | passed |
| `6cf153c` | `baton dev` | 11 | 482,625 | passed when judged again: our mistake 3 |
| `631d00c` | second thread forced on, a 1 MB cache, slow clocks again | 11 | 975,495 | passed |
| `631d00c` | heaps of 128 MB, so the index is in files | 17 | 1,030,415 | passed |
| `631d00c` | bits flipped in those files | 2 | 486,235 | **2 wrong answers: finding 1** |
| `2e832db` | keys and blocks damaged under running workers | 6 | 571,815 | passed |
| `2e832db` | RocksDB, damaged | 9 | 403,545 | passed |
| `37ab39e` | seven workers, with hubs forced on | 14 | 592,015 | passed |
| `80807aa` | finding 1's run again; then zeroed blocks | 5 | 1,688,950 | passed |
| `4a84ec7` | every fault, heaps of 256 MB | 52 | 1,635,645 | passed |
| `1ee587a` | every fault, second thread forced on | 52 | 1,763,675 | passed |
| `1ee587a` | both kinds of damage to the index | 3 | 872,115 | passed |
| `c1bac8f` | the probes; every fault | | | all 144 passed; stopped after 5 minutes, unjudged, for the next commit |
| `fe8397d` | every fault | 52 | 1,795,135 | passed |

## On separate virtual machines

Commit `4a84ec7`: three log nodes of 3 cores, five workers of 4, and a client, at up to 10,000 requests a second for seven
minutes, with two deploys. **All 3,637,375 requests passed every rule.** A file written without a sync was empty or gone on
all eight nodes after the first blackout. Each stall is the longest time with no reply to a batch, in one trial. A repeated
answer counts as a reply, so a stall of new work may be longer.

| fault | lasted | stall |
| --- | --- | --- |
| the leader killed; a worker frozen; a worker cut off one way; power loss on a worker | 3 to 8 s | each under 1.5 s |
| two workers and a log node cut off | 10 s | 2.7 s |
| power loss on a log node, which comes back empty | 3 s | 1.7 s |
| a log node and a worker put back on disks 6 s old | | 3.2 s |
| seven clocks moved, from a day back to 30 s ahead | 15 s | under 1.5 s |
| a log node's and a worker's disks full; then another two damaged as they ran | 12 s; 14 s | under 1.5 s; all four stopped and came back |
| 3% of the workers' packets lost, with repeats and reordering | 10 s | 1.7 s |
| a log node's disk held to 40 operations a second | 10 s | under 1.5 s |
| power loss on all | 3 s | 9.6 s |
| the same; a log node comes back old, and every worker empty | 3 s | 14.0 s |
| the same; a log node comes back empty, and every worker damaged | 3 s | 12.2 s |

## Findings

1. **One flipped bit in a worker's index made a stored key read as absent.** Two requests aborted with `NotFound` for cards
   that existed; a request's record could have been missed in the same way. The index had just moved into files with no
   checksum. Our first damage missed them, and passed, because a worker deletes them once they are mapped. We then wrote
   through `/proc/PID/map_files`. Fixed in `80807aa`: the worker now stops, and rebuilds.
2. **One log node whose clock was two hours slow stopped the whole cluster,** for as long as it was slow. Kafka refuses a
   record from more than an hour in its future. No answer was affected. Fixed in `887afe0`.
3. **Requests that go from one hot object to others can make a batch very slow.** One of 8,138 took 9 s and 126 rounds, in a
   replay on the busy host. [This shortened them](42-aftermath-of-a-huddle.md); we did not measure by how much.
4. The documents did not name a log node's listeners, without which TLS to it cannot be set up, and said nothing of a
   worker's damaged files. They do now.
5. A node that stops for a full or damaged disk may end its output with a stack trace, and not with the sentence that says
   what to do. One full log node ended with a `ClassCastException`. Each came back at its next start with room. Not fixed.

**Our own mistakes.** Each was corrected in the test, and someone who had not written the corrections read them and found
them as strict. (1) Our certificates began at the start of the run, so they were not yet valid on a clock set back. (2) We
did not sync an old disk after putting it back, so the next loss of power emptied its files. With another log disk wiped,
that was two lost disks, and the log nodes rightly refused to start. (3) The judge did not know that `baton dev` adds a trace to
an abort, and failed 42,000 of them.

## Not checked

SASL, expired certificates, workers with no tokens, `condemn`, a Kafka of your own, damage to `quorum-state` and
`meta.properties`, a disk that returns an older version of a block, more than seven workers, state larger than memory, faults
near the peak rate, the counted limits other than size, compile errors, the times in the guarantees, and every speed figure.
The applications use everyday Java, so they say little about the corners that the last commits mended.
