# The dress rehearsal

```sh
bin/baton bench --opening --workers 10 --scale 0.05 --bulk 100
```

`--worker-flag=--set=rehearsalSeconds=0` turns it off. `JAVA_TOOL_OPTIONS=-Dorg.slf4j.simpleLogger.log.baton.server.rehearsal=debug` prints each script and round,
and `-Xlog:deoptimization=debug,jit+compilation=debug:file=%p.log:timemillis` shows what is still compiled or discarded after the step.

## The problem

[Two minutes after a start](results/opening-and-noise.md), a step to 213,000 checkouts a second sold 1,000 to 4,000 in its first second, kept up from second 15 to 18, and had a p99 of 8 to 10 s.
With only the JIT's first compiler the first second was four times better, and after another application's traffic the rate came ten seconds sooner. So it was the JIT, and it needed the application's own paths too.

## What it gave

Each row is one run, with no file of samples unless it says so, and every audit passed. The small runs had two workers, three log nodes and the driver on six cores of a crowded host, at 30,000 a second, with 70 to 110 s before the step. Those on the host measured 20 s or less.

| | sold in the first second | keeps up from second | p99 of the run | p99 of the first seconds, ms |
| --- | --- | --- | --- | --- |
| small, with a rehearsal that failed in its first round | 5,904 | 7 | 5,800 | 3,605; 6,160; 7,078 |
| small, the first version | 26,530 | 2 | 106 | 216; 98; 47 |
| small, with [less inlining](466-options-of-the-jit.md) | 27,291 | 1 | 62 | 144; 44; 39 |
| the same after a deploy, while it still rehearsed | 27,577 | 1 | 60 | 122; 39; 44 |
| small, the last version, with a file of one checkout | 27,399 | 1 | 63 | 149; 39; 63 |
| the host, before (five runs of 60 s) | 1,000 to 4,000 | 15 to 18 | 6,980 to 10,355 | over 8,000 |
| the host, the first version | 155,000 | 2 | 365 | 643; 284; 165 |
| the host with less inlining, 4% stolen, and an admission that was mended later | 103,000 | 2 | 1,040 | 720; 1,065; 1,417 |
| the host, quiet, with that admission, the JVM's own inlining, and 85 s before the step | 158,000 | 2 | | 639; 610; 704; then 53 to 92 |

So Kestrel needs no file. TPC-C, with none, was offered 40,000 a second on the six cores. It answered 24,797 a second in its first five, and kept up from second 7. Opened at once and with no rehearsal, it answered 1,557, and kept up from second 27.

In the small runs a worker's optimising compiler took 5,200 to 6,200 methods before the step, and 16 to 35 in the second after it. It discarded 4 to 15 then. What is left is mostly the real store's size, as in `IndexTable.newerMatch`, and the metrics' counters.
The log nodes are not rehearsed. Loading and the idle calls had given each about 1,900 compiled methods, and it added 5 to 20 a second in the sale, with next to none discarded.

## What to run the calls on

| option | |
| --- | --- |
| The real cluster, with calls that are always undone | They would take positions and locks, never commit, and never reach snapshots or the store. Not built |
| The simulator | Its platform, disk and log are other classes, so every call site at those ports would be compiled for the wrong one. It has no Netty either. Not built |
| One scratch worker | No peer codec, no socket between workers, no standby and no failover. Not built |
| **Three real workers inside the process,** on loopback, with real stores in a scratch folder | Built. Only the log is a stand-in, since nothing may be written to the real one |

Each *round* starts a new such cluster, sends 20 lone calls, and then steps to 20,000 a second. Every fourth kills a worker on the way. A long run on one cluster would be cheaper,
but the paths of an opening are those of the first time: a key that turns hot, a workflow without a prediction, a table that grows. A profile has to hold those too.

The scratch workers share the loaded classes, and so the machine code. A program notes which kinds of object it has stored, and a deploy relies on that. So they get a twin of the program with notes of its own.
Simply not noting would have left that branch unseen, and the first real order would have discarded the compiled writers.

## Which entities

| option | |
| --- | --- |
| None: generated calls create all | It is what happens for a class that has no entities. But a sale needs three set-up calls whose arguments agree, and a wallet that can pay |
| This worker's own | A buyer is here, and its wallets are on other workers |
| Those, with any entity of the class standing in for one that is elsewhere | A section would have another's number, so each refund would throw. A lone entity of its class would be on two workers of ten |
| The log's deltas | Nothing bounds how far back the sections of an event lie |
| **Ask the owner's disk, key by key** | Built, on the connections that pings use. The script is run once in order, and what it used becomes the first snapshot of each round |

Only a scan of a whole store finds its rare classes, and those are the hot ones. It took 0.4 s for 700,000 entities, and stops at 15 s.
Between machines each fetch takes a round trip, so some scripts had only a few thousand calls, and their rehearsals ended after 52,000. A rehearsal therefore does not end by itself before 250,000 calls. A limit on the time for new keys did not help, and [500 calls now share each fetch](550-stolen-time.md).
Our first version left the index of timers out of that snapshot, and the first reservation stopped the scratch cluster.

## Which calls

Kestrel's checkout takes two strings and two integers. Drawn blindly, about one call in 300 would commit, and far fewer with more classes. But a run that asks for `Event/x`, where `x` was its third argument, has said what that argument is.
So each string of a made-up call is corrected until the run asks for nothing new. Three patterns are kept for each path, and weighted by the square of how many existing entities they change. With no hints, that gave the checkout a quarter of Kestrel's script, beside its three sister workflows.

TPC-C's new order was missed at first: it had 1% of the script, all aborts. Its keys are put together from several arguments, so a string that is only part of a missing key is now drawn again.
That was not enough, since the search's own warehouses, which had no stock, outnumbered the real one. Classes that have real entities now take no made-up ones, and the new order gets 23 to 48%.

The issue asked for recent logged calls. The log's tail holds 0.7 s of them on a quiet cluster, and no reads, so a worker keeps 256 of its own recent calls in memory instead. After a deploy they made the checkout 78% of the script.

## When, and at what priority

- **Not at a low priority.** A starved thread holds up every safepoint, and so the real worker, and the compiler's threads could not be lowered with it. It yields instead, within 0.1 s of real work.
- **Only on idle processors.** We first thought that fair scheduling would do. But four workers on four cores kept 100 real calls a second waiting 130 ms at the median, and a starved collection of 0.8 s had one taken for dead.
  Now a rehearsal pauses for up to a second whenever the real engine thread has waited for a processor for a fifth of the last 100 ms. With 15% and 1.5 s, the median there was 30 ms and nobody was replaced, but 70 s were not enough to finish a script.
  With three cores for each worker, the pauses came to 3 and 6 s.
- **Never in a busy cluster.** On sixteen machines a worker that had been sent to rest had no work, so it rehearsed in the middle of the sale, and had the others scan their stores. The cluster's position now counts too, and a busy worker gives a scan up.
- **Not on a small heap.** It held about 65 MB, and asks for 1.2 GB free. That also keeps it out of the tests that start small workers on a crowded machine.
- **Later after each interruption,** by up to 45 s. The first rule waited that long after many real calls, which seemed to have warmed the worker. But the calls that load a shop warm nothing of its checkout.
- **Again when a new kind of object is stored,** since a cluster is often loaded after its first rehearsal.

Threads, file descriptors and direct memory were back at their levels after 15 rounds with TLS on both ports.

## The failover drill is gone

[It replayed logged batches](269-cold-code-at-a-failover.md) ten seconds into a load, and its gain was within the noise. With a rehearsal it was the largest source of discarded code after the step, since its empty store was a new class at `Overlay.read`.
On the quiet host the p99 of seconds 11 and 12 was 266 and 260 ms, between seconds of about 105. A worker that never has a quiet moment now has no warm replay code at its first failover.

## What stands in the way

- The first second's p99 on the host is several times a later one's. No one cause is left. In a small run a call of the first second waited 12.5 ms to be admitted, against 0.1 later; 17.4 for its result, against 4.3; and 27.8 for its commit, against 15.7, of which the log's share rose by 6.5.
  None of those was cured or timed by itself, nor was untouched memory, since a rehearsal touches the young generation anyway.
- HTTP/2, the log's client, spools, effects' deliveries and reads from a real disk are not rehearsed.
- A deploy in the middle of a sale cannot rehearse. In a small run its second had a p99 of 340 ms, and the next one 133.
- A rehearsal leaves about 400 MB of garbage in the old generation, which brings the first full collection nearer. Collecting it at once would stop a worker that has much state for too long.
