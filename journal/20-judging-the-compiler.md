# Judging the compiler

**To repeat it:** `bin/baton differ`, `bin/baton differ --programs 1000 --seed 1`, and `bin/baton measure`.

Every result is defined as what the uncompiled classes give, with aborted requests undone. So we needed
that run as a program (the oracle), and inputs that would make a wrong compiler show itself.

## Rollback in the oracle

| option | why not, or why |
| --- | --- |
| Replay the committed requests after each abort | Needs no trust, but is quadratic: 3,000 aborts in 50,000 checkouts. Not measured |
| Copy the whole world before each request | The same, in the size of the world. Not measured |
| Use the compiler's journal | The judge would share the bugs of the judged |
| **Save an entity's reachable objects when a request first uses one of its fields** | Chosen |

The classes get one added call before each use of an entity's field, and the JDK's collections are
restored in place through their public methods, so nobody needs `--add-opens`. 50,000 express checkouts,
30% on a 36,000-section event and 6% aborting, took 3.3 s cold and 1.4 s warm on a busy machine. The
first option survives as the oracle's own test: on the whole suite, a world that ran the aborted requests
must equal one that never saw them. The oracle has its own JSON code too. It did have a bug, which a
difference exposed: it refilled `Collections.asLifoQueue` backwards.

## What is compared

Each request runs in four modes (`Mode.java`), which must agree byte for byte with each other, and in
reply and state with the oracle. A third of the requests first run under one tiny limit, which must
strike every mode alike. A rewind is tried before every visit, except that a transaction of over 1,000
visits is sampled at about 16. The state's text leaves out aliasing and the order of hash tables, so the
cases return those in their replies.

## What it found

- Frame classes missed the renaming of `ArrayList` and its kin. The error was thrown half way through
  suspending, and the callee's result was **committed** as the workflow's.
- The text of a `NullPointerException` depended on whether a call was local.
- Copying an exception lost its refusal of suppressed ones, and broke on one of the JDK's.
- The stand-ins differed from the JDK when a callback changed the collection or threw half way: the JDK's
  `LinkedList.removeIf` removes as it goes, and its streams notice a change at the last element.
- A variable that held a `HashSet` or a `TreeSet` across a call gave a `VerifyError`.
- Three random programs of the first 400 exceeded ASM's limits on analysis, and tracing the origins of values took
  64% of all the time. Program 9545 crashed ASM as it widened the jumps of a 61 KB method. We first
  blamed splitting and lowered its size threshold, which changed nothing: javac had written 23 KB,
  and the size stayed 61 KB. We now widen jumps ourselves, and never found the fault inside ASM.
- javac 25.0.3 itself crashes on a `try` in a switch expression with a `long` pending, so the grammar avoids that.

One rule of the grammar was wrong, and was replaced. Program 130 changed an `ArrayList` from inside its own
`removeIf`. The JDK always ends that with `ConcurrentModificationException`, but which elements the lambda
sees before then depends on the list's spare capacity, which is no part of any state. Random lambdas in
`removeIf` and `replaceAll` then worked on the list itself if it was linked, and otherwise on a copy (but see the last section). Baton may
differ from a plain run there.

## Campaigns

| command | result |
| --- | --- |
| `differ --programs 10000` at 79f087b | 225,930 runs of a request, 1.9 million messages, 689 s. No different reply or state. One crash of the compiler (9545, since fixed) |
| `differ --programs 1000 --seed 20001` and `differ` at 4d9fabc | No difference, in those programs or in the 154 applications of the suite |
| `differ --programs 1500 --sharing` | No difference. 219 programs refused, 2,172 requests `Unsupported`, 33,662 committed |
| `differ --programs 2000 --seed 500000` at 1574780 | No different reply or state in 41,979 requests. **One program was refused** (501683, B017), as it is at 067daac: javac wrote 39 KB for one of its methods, and compiled it is over the JVM's 64 KB. Not fixed |
| `differ --programs 500 --seed 500000 --sharing` at 1574780 | No difference. 136 of those programs refused, 644 requests `Unsupported` |
| the 63 cases that Java 17 can express, built with `--release 17 -g:none` | No difference (run once, by hand) |

## What compiling costs

`bin/baton measure` at c550a6a, one fork, on 32 cores at a load of 40 to 70. The times are the thread's CPU
time for a sale, median (maximum) of 10 runs of 100,000 new sales, with every answer checked. Take the ratios as rough.

| checkout, all local | buyers | uncompiled | compiled | ratio |
| --- | --- | --- | --- | --- |
| both read the logged call and write the receipt | 1,000 | 2,861 (3,254) ns | 5,401 (5,683) ns | 1.9 |
| | 100,000 | 4,279 (5,260) ns | 7,168 (7,747) ns | 1.7 |
| no receipt; only the compiled one reads a logged call | 1,000 | 1,423 (1,535) ns | 3,312 (3,656) ns | 2.3 |
| | 100,000 | 2,739 (2,907) ns | 6,836 (7,533) ns | 2.5 |

The target was 2. It is met like for like by CPU time (by the wall clock, 2.2 and 1.5, with errors of up to 40%), and
**missed against a bare Java call**.

After [search loops got quicker](41-a-second-thread.md), one noisy run at 4a84ec7 gave 1.7 and 2.1, or about 1.45 with the receipt
([output](results/one-host/compiled-code.txt)).

A second look, at 3dc0caa and a load of 20 to 40, gave 2.4 for both sizes (937 against 2,234 ns, and 1,944 against 4,601). In a profile of the
compiled checkout with 1,000 buyers, 27% is the application's own scan for seats, and 26% is the host finding entities by key in a hash table, which
the plain run mostly does by following a pointer. Reading the call is 6%, checking that values may pass as they are is 6%, and nothing else is over 4%.
Taking out the lists' read barrier and the loop meter, by hand, changed nothing that four alternate runs could show: each variant ranged over about 2,500 to
3,500 ns. So we left it. What would help is a reference that remembers its cell, and that belongs to the host, which evicts and lends them.

- The largest message of a checkout is 184 bytes, with a 36-character ID (target 256).
- A loop that builds a list sends at most 110, 111, 111 and 112 bytes for 10, 100, 1,000 and 10,000 calls. Our
  first version called one wallet and sent one message in all: the frame moved in with the wallet.
- A hold and its undoing take 3.6 ± 2.7 us on 40 sections and 3.0 ± 1.4 us on 36,000, by the wall clock, and
  journal the same number of entries.

## Two changes to the tests, checked by someone who did not make them

- **The identity-hash cases** (`sharing/hidden-identity`, c550a6a) are stricter than before. They accepted the plain
  answer or `Unsupported`, and now accept only `Unsupported`. The file may not be refused, so all four still run.
- **The copy in `removeIf` and `replaceAll`** was less strict, and has been mended. With the copy, no random lambda that made a
  remote call ever ran over an entity's own `ArrayList`, so its writes, its undo and its re-entrant changes went untested.
  The lambdas run on the list itself again. `Watched` only makes a lambda throw `ConcurrentModificationException` as soon as it has
  changed the list's size, which the JDK would have thrown later. What stays untested is just what depends on spare capacity.
