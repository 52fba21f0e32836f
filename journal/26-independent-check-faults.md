# An independent check of the promises under faults

**To repeat it:** The checker's own judge is not in this repository. `benchmarks/faults/run.py requests bazaar` runs its application under the faults and the judge of `bin/baton faults run`.

The checker wrote none of Baton, and chose the tests from the contract and the documents. The code was read only
to explain a failure, and to guess at a worse one. Clients recorded every attempt and reply. A separate program, which
shares no code with Baton and is not in this repository, judged the record. `bin/baton faults` applies the same rules.

**Result:** no client ever got a wrong answer. But one flipped bit in the log could lose acknowledged records, or stop
the cluster for good. That and two smaller faults were fixed by the checker, so nobody independent has checked the fixes.

## What is promised, and how it was checked

| promise | check |
| --- | --- |
| 1. Nothing acknowledged is lost, even if all workers and one log node lose their disks, or all lose power | the state is read back at the end, and old IDs are asked again |
| 2. Results equal a serial run | the uncompiled classes, run in position order, give every reply; positions are unique; time never goes back |
| 3. An ID takes effect once, and retries get the first reply | 2% are sent again to other workers, some at the same moment |
| 4. Reads after an acknowledgment see it | a request sent after another's answer has the greater position |
| 5. Failures delay or refuse, but never half-apply | as 2, with aborts; every request is answered in the end |
| A reused ID gives 409; a refused call never ran and leaves its ID free; the limits on sizes | 121 probes by hand, all as documented, at `70c0c05` and `12a8984` |
| A node on an old or empty disk catches up before it votes or answers | wiped and stale disks, also in a blackout |
| A full disk or a damaged file gives a clear error, and the node rebuilds or steps aside | **broken at first: findings 1, 2 and 4** |
| Joins, leaves and deploys change no answer | each with a worker killed in the middle |

There were two applications: Kestrel's on-sale, and the new bazaar (`benchmarks/faults/bazaar`), whose accounts hash
every change in order. It has hot objects, frames that wait inside loops, calls back into the caller, 9% aborts and
racing creations. As a control, we deleted one payment from a record of 53,923 requests: 64 replies then failed.

## On one host

The host was busy (a load of 50 to 125 on 32 cores), so no time from it is a figure. "Nine faults" are a kill, a pause,
an empty disk and an old disk, for a worker and for a log node, and a blackout. No run of the judge is left out.

| commit | run | requests | result |
| --- | --- | --- | --- |
| `70c0c05` | on-sale, nine faults, seeds 1 to 5; the last two or three faults came after the load | 999,812 | passed |
| `70c0c05` | bazaar, nine faults; and flat out through four worker faults | 538,246 | passed |
| `70c0c05` | bazaar, workers' files damaged or cut short, stopped and running | 118,483 | passed |
| `70c0c05` | bazaar, a full disk on a worker and on a log node | 140,003 | passed, with finding 4 |
| `70c0c05` | bazaar, a log node's files damaged, then every worker wiped | 161,523 | **stuck** until that node was killed by hand |
| `70c0c05` | bazaar, a blackout and a damaged log node, four times | about 215,000 | passed, but see finding 1 |
| `2cce250` | on-sale, nine faults, all under load, seeds 1 to 4 | 2,398,834 | passed |
| `2cce250` | the damaged log node and the full disks again | about 300,000 | passed |
| `2cce250` | bazaar, faults together: a blackout that wipes all workers and a log node, or leaves an old one; two log nodes and a worker killed; three nodes frozen; a kill during a leave and a deploy; rolling freezes | 968,523 | passed |
| `3d1e8fd` | on-sale, nine faults, all under load, seeds 1 to 5; bazaar, the same | 3,321,596 | passed |
| `12a8984` | on-sale, seed 6, and bazaar, the same | 922,588 | passed |

`baton dev` refused to start on a log with a flipped bit, and named the file and the byte.

## On separate virtual machines

Commit `3d1e8fd`: three log nodes, five workers and a client that could reach them all. Both applications ran at once,
at 2,000 requests a second each, for nine minutes. **All 3,320,783 requests passed every rule**, in 4,156,416 attempts with
69,153 repeated answers. No process stopped by itself. A file written without a sync was empty or gone on all eight
nodes after a power loss, so the loss was real. Each figure is from one trial, and is the longest time with no answer.

| fault | lasted | stall |
| --- | --- | --- |
| the leader cut off from all; from the workers only; one way | 10 s each | 1.2, 1.0, 1.0 s |
| two workers and a log node cut off | 14 s | 3.3 s |
| three workers and one log node cut from two and two | 14 s | 11.2 s |
| one way: two workers to the others; everyone to a log node | 10, 12 s | 1.4, 6.4 s |
| all workers cut from the log | 12 s | 12.6 s |
| two of the five workers cut from the log | 14 s | **12.6 s** |
| all workers cut from one log node, which still reached the other two | 14 s | **16.9 s** |
| a log node cut from the other two | 14 s | 2.1 s, then 1.5 and 1.6 s |
| 3% of packets lost, with repeats and reordering; 20% lost | 15, 10 s | under 0.7 s; 9.4 s |
| power loss on a worker; on a log node | 4 s each | under 0.7 s; 2.5 s |
| the leader destroyed; then a log node, replaced by an empty one | | 1.2 s; 1.0 s |
| power loss on all at once; twice, the second during recovery | | 8.5 s; 18.3 s |
| the same, and all workers and one log node come back empty | | 11.8 s |

## Findings

1. **A flipped bit and a blackout lost acknowledged records.** After a crash a log node told Kafka that it had lost
   nothing. Kafka then cut its log at the bad record, and if it won the election, the good copies were cut to match. Four
   runs from outside missed this race. A test at the log itself hit it in 1 of 4 runs (2 of 12 records in a stream).
   `Scrubber` now checks the files before the node vouches for itself, and 12 of 12 runs lose nothing.
2. **A flipped bit on a running log node could stop the cluster for good.** Readers ask only a stream's leader, and Kafka
   never checks what it serves. The node now reads its own files at 32 MB/s and stops on damage. The same test then served
   again after 18 s, with no operator. A large log takes longer: 5 minutes for each 10 GB. The cost was not measured.
   Our first fix trusted Kafka's checksum, which leaves out a batch's epoch. The new test flipped just that bit, and the
   replica never caught up, so `Epochs` checks it too. We also first meant to drop a whole damaged file, which would
   be fatal if a power loss left zeros at the end of all three copies.
3. **Workers that could not read the code went through 13 generations a second.** Old trouble with the log ended each new
   generation at once. Now each gets the full 6 s. The test counted 598 claims in a minute before, and allows 20. Its first
   two versions passed without the fix, since the simulator's workers always had their own copy of the code.
4. **A worker restarted on a full disk died with a JVM `InternalError`** (on tmpfs). It now says why. Checked by hand only.

Not fixed, and costing only time:

- A log node that the workers cannot reach, but its peers can, keeps its streams. Nothing is served until the cut heals.
- Workers that are cut from the log are found one after another, at 6 s each.

## Not checked

Clock jumps, slow disks, TLS, more than five workers, the RocksDB store, state larger than memory, and log faults at a rate
near the peak. Damage to a log node's small files (checkpoints, indexes) was not tried, nor damage on two log nodes at once.

## Changes to the tests, read by someone who did not make them

| change | verdict |
| --- | --- |
| `f095482`: the simulator draws `maxQueueMillis` in place of `minBatchLimit` | As strict. The old setting went with its code, the new draw takes the same random number, and no check changed. The default of 400 ms is one of the seven values |
| `73a995d`: `PolicyChooserTest` calls `pick` and then `choice` | Stricter: the same inputs and assertions, and one more test |
| `b74040c`: the driver keeps a call's body | No change to what is measured. A retry has the same IDs and the same backoff, a wait still runs from the scheduled send, and an unanswered request still waits for ever. Read, not run |
| `21ac584`: random lambdas in `removeIf` and `replaceAll` run on the list itself | Stricter than the copy. It leaves out one thing that the first grammar had: what an `ArrayList` does after its lambda has changed its structure, which depends on spare capacity |
| `47ff6bb`: quicker tests | **Weaker, and undone.** On two cores the scheduler's campaign ran 800 seeds, not 2,000, and so left out seed 1814, which had once shown a livelock. Its JVM flags change no limit or seed, and stay |
| `faf6098`: `SchedulerTest` | Only adds a test |

With all 2,000 seeds the scheduler's campaign passed at `faf6098`, in 74 s on two cores of a busy host. So did the fault
campaign and the differential tests, each run once. One gap is new: the simulator holds at most 1,024 submissions and
makes batches of at most 128, so it never meets the bounds of three shares in a queue and two in a piece, which start at
2,048. `AdmissionTest` covers them, but without faults.

### A second reading

Of every change from `8929541` to `8c6ad06`, again by someone who made none of them.

| change | verdict |
| --- | --- |
| `442368f`: the time of faults lasts until a slow write ends, after seed 1299 failed | **Weaker, and replaced.** The audit was indeed wrong to read a standby in the middle of a write. But the remedy also gave those seeds up to 12 s more to answer. The 45 s start at the last fault again, and only the audit waits for the disk |
| Small batches now go inside their manifests, under the defaults that `BehaviourTest` and `EvictionTest` use | **Weaker by accident, and restored.** Their cuts and replays no longer touched the input streams. Each case now runs both ways |
| `EvictionTest`: a minority takes over, with the log's late appends switched off after it first failed | **Weaker, and restored.** It now also runs with the usual 40% landing late, and with all, within the same 5 s |
| `EvictionTest`: a slow disk, under calls of its own | Sound. With the fixture's sparse calls, a slow disk among five workers is not dismissed in 30 s, but no call waits over 28 ms either. The first versions of these two cases were never committed, so we judged only what stands |
| `EvictionTest`: the cases from `BehaviourTest`, and a path that stands still | Stricter. A one-way cut may cost one claim, where it could cost 16. A wait under 900 ms for each call sent in the first second implies the old "all answered at 1.9 s" |
| The simulator's ailments, and small bounds on a queue and a piece | Stricter, and they close the gap above. No check changed, and the campaign requires ten more rare paths |
| `9cc2854`: two more settings, drawn from the seed's main generator | As strict, but every seed now has other faults than before, so seed numbers in older pages no longer repeat their findings |
| `maxEnclosedBytes` in the simulator and in `ClusterTest` | As strict. Four seeds in seven use only the input streams, and the rest mix both ways. `ClusterTest` runs as it did, and the tutorial and `RealClusterTest` have the default |
| `SchedulerTest`: `prefixBytes` halved with `BYTES_PER_HUDDLED` | As strict, at the same ratio. With that constant set to zero the test fails, as it should |
| `RoutingTest`: two routes lose two hops | As strict: still the exact route. `calls/missing-arguments` has the meaning that those hops had checked |
| The history checker ignores an error's `trace` | As strict on type and message, and a retry must still repeat the trace. It would miss a cluster that gave traces, which `TracingTest` checks |
| The sharing grammar's four new rules | Wider, with the same checks. They change all 20 programs, so we ran the former 20 once more, and they passed |
| `HashDiskTest`'s damaged offset, `ControlLogTest`'s checksums, `OldCallsTest`'s order | As strict. Each follows a changed format or order, with the same assertions |
| `ExchangeTest` | Stricter: two more sizes, and 27 neighbours at most where 63 were allowed |
| `DecoderFuzzTest` | As strict, but it had no sample of the new frames. It now has a million inputs for those too |
| `8c6ad06`: `EchoBackend` counts only calls, since a misfit is now looked up | **Weaker, and restored.** `SecurityTest` would no longer have seen a stranger's look-up reach the worker. Only the three checks that send misfits leave look-ups out now. `ConnectionTest`'s extra parcel keeps its order and its assertions |

With these changes the simulator's tests and the 2,000 fault seeds passed, each run once. The whole suite took 11 min 8 s at
`67dd206`, in a fresh clone on two cores, with Maven's downloads already there.

**Of the next 8,000 seeds, 3940 failed,** and it fails at `67dd206` too. Every answer was right, but a worker was still outside 45 s
after the last fault. It had been dismissed as slow, and twice a new leader called it back while it still was. Each
dismissal made its wait four times as long, so it came to 64 s. Now only a return after the full wait counts towards
the next. The first 10,000 seeds then passed, and the build runs that one too. The reviewer made this fix.

The suite also passed at `8c6ad06` in 12 min 38 s, and at `e6c822b` in 12 min 5 s, with other work on the host's other cores.
At `e6c822b` the five slow cases on real log nodes (`-Dbaton.long=true`) passed too.
