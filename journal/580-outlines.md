# Only the winner of a claim reads the tail

```sh
mvn -pl verification/simulator -am test -Dtest=TakeoverReadsTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

On 128 machines one killed leader stopped all sales for 67 s. One log node sent 39 GB meanwhile, for a tail of 17 MB.
Every claimant read the tail to learn that it had lost, gave up after 6 s, and then read the whole stream every 200 ms as an outsider. [The bug's page](bugs/limits-2-all-workers-read-the-tail.md) has the fix and its tests.

A loser needs only to know who leads. But an outsider also compares its disk with the log, and for that it needs the last snapshot, the timeline and the settled position.

## Options

| option | what an outsider reads | why not |
| --- | --- | --- |
| Keep the state, and read on. | the stream, once | Not built. In `limits-2` that is 40 times 11 MB, or 70 s. |
| Read back to the last snapshot's record. | up to a period of input | Not built. It still grows with the workers times the load, and with `snapshotMillis`. |
| The winner sends a summary, or compares the joiners' notes. | nothing | Not built. After a restart of all, nobody may claim before it has checked its disk, so all would still read. |
| **Each leader's record names the few earlier ones that still matter.** | two to four records | Chosen. |

Those *landmarks* are the last record with each kind of entry, a claim that has no roster yet, and the records that list an unsettled batch. Folding them gives an *outline*, which is the whole state but for its batches.
Nobody leads from an outline, and a witness that finds one lacking reads the whole stream before it objects. The simulator's oracle compares the outline with the whole at every claim that wins.

The field is a hint that older workers skip, so it is written at every cluster version. Behind a leader of 0.4.0, a worker reads the tail once, and then only what is new.

## Results

`limits-2` has 40 workers, calls of 30 KB, and log nodes that send 50 Mbit/s. The log is frozen for 10 s. Each row is one run, on eight crowded cores.

| build | answers resume after | the log nodes send |
| --- | --- | --- |
| 0.4.0, in the independent test | over 153 s | 2.6 GB |
| outlines, with the usual fetches | 56 s | 506 MB |
| outlines, with fetches of 8 KB | 8 s | 63 MB |

It has not been run on 128 machines.

## Wrong guesses

- **"A few records" were 12 MB for each worker.** Kafka fills each fetch to half a megabyte, so a read of one claim brought the large records behind it. The simulator charges only for what is asked, and so passed.
  A small fetch cannot show the next batch's offset, by which a damaged one is caught. So each landmark also names its record's predecessor.
- **Dropping what has been read whenever the log's epoch changes** looked like the clean rule. But on a full link the question for the epoch times out, which counts as a change, and so would start all reads again.

## What is left

- With over 16 records of unsettled batches, as behind one long call, an outline counts too few. A witness whose note is at the log's very end then reads the whole stream, once.
- A former member reads the open spools once for each claim, if its last note is only there.
