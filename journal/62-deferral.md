# Deferral in place of repair

**To repeat it:** `bin/baton mix exchange --urls ... --warmup 0.3 --no-check`, and likewise for the other mixes. `bin/baton study` counts rounds and deferrals without a cluster.

The first scheduler's last commit is aed3503. [The next page](71-two-schedulers.md) has both side by side.

## The problem

The first scheduler had to settle every request in the batch that it was ordered into. One wrong guess rewound a huddle,
and a batch could take any number of rounds. On nine machines `onsale`, which is four fifths checkouts, took 4,875 rounds for
36 batches and answered 30,668 requests a second, where pure checkouts answered 68,183 on the same machines. Other
applications were silent for minutes.

**Why our benchmarks hid it.** Each profile had one shape of request, and nine controllers learnt that shape within the warm-up.
We also tuned on one host, where a round costs a twentieth of what it costs between machines, so a batch of a hundred rounds
looked healthy. And we reported paced runs after 40 s of warm-up, which is the one setting in which a learner has settled. So the
[mixes](50-measuring-mixes.md) are sent flat out, report the longest silence, and were tried on separate machines from the first hour.

## What we built

A request that does not fit is struck and tried in a later batch. [ARCHITECTURE.md](../ARCHITECTURE.md#the-scheduler) has
the phases. We began from a written design with a model, and left it in these places. Unless a number is given, the reason is an argument and not a measurement.

| the design | what we built | why |
| --- | --- | --- |
| Log the input beside the run, and the strikes after it | Log only the calls that took effect, with their keys, after the run | There is no list of strikes to get wrong, and a deferred call is appended once. It costs the overlap of the append with the run |
| The leader seals a batch from offers | Each worker picks its piece when the batch begins, and the first round carries the counts | The tree of offers and its rounds are gone, and a piece is as fresh as it can be |
| Hop for up to eight rounds, and learn long loops in two or three attempts | After three hops, run ahead on stand-ins and claim all the remaining keys at once | Most keys depend on arguments and not on state. It needs nothing from the compiler, so it works in libraries too |
| The plan makes the result right | Each owner gives its object one holder and a first position, and lets others read only before it | Correctness rests on one small class, `Lender`. A bad plan can only cost strikes |
| An overdue request keeps its loans from batch to batch | It is rehearsed while its objects are reserved, one worker at a time | Loans never outlive a batch, and two reservers cannot deadlock |
| Budgets in work | Budgets in time and bytes | Strikes need not be deterministic, since they are not replayed. Cold code then gets small batches with no model of its speed |

Two things depend on earlier batches. `PieceLimit` shrinks a piece after a strike for want of room. `KeptCopies` leaves busy objects
with their host: in `exchange` a request uses 0.31 kept copies and 0.09 loans, and in `social` 2.9 and 1.6.

## Tuning, on nine machines of four cores

Single runs, flat out from 400 clients, unchecked, with the first 30% of the load as a warm-up. The machines differ by up to a factor of two, and
the same run varies by about a fifth, so small differences mean nothing. [The raw lines](results/deferral) are kept.

```sh
bin/baton mix exchange --urls http://a:8080,http://b:8080,... --warmup 0.3 --no-check
```

| we saw | we tried | answers a second | kept |
| --- | --- | --- | --- |
| `provenance` follows chains of references, which no stand-in can predict. It gained two links for each attempt | Flag a request whose run ahead met a chain, and go on hopping for those | about 1,800 to 9,703 | yes |
| Encoding write-backs was 35% of the hot thread in `exchange` | Encode them on spare threads, and send outcomes as they come | `checkout` 89,944 and `onsale` 67,206 to 79,892, but `exchange` fell from 59,103 to 47,173 | yes |
| That fall: the one large huddle moved between two hosts, and lost its kept copies each time | Choose the host by all of a group's objects, and not by its busiest | `exchange` 67,219 | yes |
| Every phase was twice as slow in a process's first seconds | `-XX:+AlwaysPreTouch` with a 4 GB heap | `exchange` 101,802, `checkout` 143,236 | no: it delays every start |
| So the cost was the first touch of eden, about 4 s a gigabyte in these machines | Let the heap warmer touch eden too | `exchange` 79,064, `checkout` 118,327 | yes |
| On 128 machines the audit, whose requests each read 20 objects and conflict with nobody, hopped for 83 rounds and 630 ms in each batch | After ten hops and 40 ms of waiting, run ahead unless following a chain | not measured alone; it cost `provenance` five times the misses, and perhaps a third of its rate | yes, for its bound |
| Hopping is wasted when nearly all requests conflict | `leastHops=1`, `hoppingPercent=100`, and polling | `exchange` 59,103 to 68,697 | no: within the noise, and uniform traffic needs the hops |
| | `hoppingPercent=60` | `social` 24,389 to 29,903, but silent for 1.3 s | no |
| Strikes for want of time | `budgetMillis=400` | `exchange` 67,219 to 60,328 | no |
| The JIT was still compiling at the end of a run | Less inlining | `exchange` 59,103 to 40,659 | no |

## Wrong guesses

- **That the compiler was what made a cold run slow.** It was page faults. We spent two runs on JIT flags before we tried touching the heap.
- **That a run ahead would end by itself.** `while (Entity.find(...).isPresent()) at++` never ends among stand-ins, which all exist. It named keys until it
  ran out of turns, and fetching them stopped the engine for 1.6 s. [The independent check](58-independent-check-deferral.md) found it. Our first cure, a fixed 256 guesses, cost a long loop of calls a second attempt. A run
  may now guess at 256 objects, one more for each call up to 4,096, and four more for each real object.
- **That hopping could end by the clock.** A cut at 300 ms helped on one crowded host. On nine machines `provenance` needs about that long, so its chains were cut just
  before their ends and all went to be rehearsed: about 1,600 answers a second, against 35,146 with the cut moved away. The cut now applies only while at most 64 are under way.
  A bound that throws work away is a cliff unless something else makes the work smaller.
- **That a rehearsal's result is always worth sending.** For a short request the objects cost more to send and check than a second run, so it gives only its keys.
- **That the cluster's code would not notice.** A worker that asked to be let back in took a late claim of leadership for its answer, and waited. `EvictionTest`
  showed it once batches had other timings. The worker now asks again and again (0af3968).

## The path not taken

A prototype ran each request first, on the thread that holds its contended object, and logged the order that resulted. Nobody waits
for a slow worker in that design. It sold a median of 880,000 checkouts a second on seven threads, with no sockets, log or disk,
and it was told which event was hot, so that is a ceiling. Baton's users asked for batches that are ordered before they run, and for continuations
that do the work, so we did not pursue it. What that choice costs is lock-step rounds: the hot host is idle while others hop and plan, and they are idle while it runs.
