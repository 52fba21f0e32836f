# An independent check of 0.2.0

**To repeat it:** There is no command, since the checker's applications and judge were not kept. `benchmarks/faults/run.py` tests the same kinds of fault.

This checker wrote none of Baton and read none of its implementation. It took the claims from the contract, the README and the other documents, and
aimed at what [the last check](72-independent-check-features.md) left out and at what changed last: calls that are logged before their batch ends,
hot work that moves between workers, the stored form, restarts, purges by time and the quarantine.

**Result: no wrong, lost, repeated or stale answer, and no silence of over 1.5 s without a fault.** That is over 7,786,130 request IDs at the final commit,
`d22eae99`, of which 3,387,393 ran on separate machines, and 16,071,321 at six commits before it. No run was repeated to make it pass.
[The raw output](results/independent-check-0.2.0) has every run that had load.

## How

Two new applications ran in one deployment. Each entity folds all that is done to it into a digest that replies show, so one lost or moved effect spoils those that follow.

- **Freight** has 8 docks, of which the hottest changes every 2.5 s, and 20,000 ships. Its workflows follow chains of up to 25 keys that depend on state, take keys from a hot object's queue
  or from `Request.random()`, loop over up to 420 ships or 200,000 turns, create waybills named after their request, look for those of requests still in flight, race to create one key,
  and throw after writing, caught or not. About one request in six aborts.
- **Clinic** has visits that set, move and cancel timers, send bills, delete themselves and are created again, around 4 hot wards. Wakes and answers abort too.
  The receiver gives each delivery a different answer, and fails, drops or delays some of the first ones.

The mix changes every 6 s, and so does the pace, from about 2,000 a second to flat out with up to 90,000 in flight. The best second had 118,814 answers. Clients use batches and single calls,
hang up early, send one ID to two workers at once, send different calls under one ID, and repeat old IDs. One client for each worker reads or looks up after each acknowledgment.
Another follows the whole feed throughout.

The judge is a model in Python that shares no code with Baton. It replays requests, wakes and answers in position order, and must give every reply, read, change and effect.
It caught each of three errors planted in a record: a lost request, a lost wake and an old `asOf`.

## The claims

| claim | check | held |
| --- | --- | --- |
| 1. Nothing acknowledged is lost, when all workers and one log node lose their disks, or all lose power | later replies, the feed, and a read of every ship at the end | yes |
| 2. Results equal a serial run; positions are unique; time never goes back; a draw is the same in a replay | the model | yes |
| 3. An ID takes effect once; retries and look-ups get the first reply; only another call under it is rejected | every repeated reply, look-up and rejection | yes |
| 4. A request sent after an acknowledgment has a greater position, and a look-up finds that ID | the clients' times | yes |
| 5. Nothing is half-applied; an abort undoes all, and a caught exception nothing; every request is answered in the end | the model | yes |
| A read equals the serial run through `asOf`, which covers every earlier acknowledgment | 800,915 reads at the final commit | yes |
| A wake is never early, commits once for each setting, is retried after an abort, and is never lost | 164,279 tries at the final commit; none was left due | yes |
| Only committed effects are delivered, with the documented ID, a fixed body and a valid signature | every delivery | yes |
| One answer commits, and the receiver or an operator gave it; by hand, 200 means that it did and 404 that it did not | answers by hand raced with the receiver's; none was left pending | yes |
| Deletion cancels the timer, frees the key, and throws while effects are pending | the model, and the feed's changes | yes |
| With expiry, a retry gets the first reply or a 410, never too soon and never for an undated ID | `keepRepliesSeconds` of 12 and 15 | yes |
| The feed has each reply once, between its marks, and each changed entity with its state at the mark | followed through all faults | yes |
| An export is the whole state at its mark | four, under load | yes |
| A backup adds only what is new, and a restore to any position has the state, replies, timers and effects of then, and frees later IDs | ten restores, each to the position of a request whose keys depend on state, with the workers' old disks in place; then new load | yes |
| A damaged, short or missing file of a backup is refused by name | the largest file, in each way | yes |
| A deploy under load gives stored objects their new fields' initial values, and keeps timers and effects | the digests use the new fields; two restores went to before a deploy | yes |
| With expiry on, an erased value leaves every node's files by itself | a key was in the files at first, and in none when we next looked, 100 to 135 s later | yes |
| A request that fills the heap costs two workers, is put in quarantine, and takes effect once after its release | two runs, with every node killed and a deploy before the release | yes |
| No node stops unasked | but for those two workers | yes |

## On one host

Each node had a network namespace of its own, so cuts dropped real packets. Up to two clusters and their judges shared 8 cores of a busy host, so no time here is a figure.
*Flapping* is six short pauses or partial cuts in a row. A *chain* kills a worker, and then the leader within 0.7 s. A *blackout* kills every node.

| commit | run | workers | faults and operations | request IDs |
| --- | --- | --- | --- | --- |
| `fbce3f42` | a1 | 3 | the leader killed, paused and cut off; a chain; a restore | 1,762,305 |
| | a2 | 4 | a blackout, an old worker, an empty log node, a cut | 4,065,584 |
| `22cf1fa4` | b1 | 3 | expiry and purges; a blackout, old and empty disks of both kinds, a deploy | 857,527 |
| | b2 | 3 | quarantine; a blackout, a chain, a deploy | 242,304 |
| | b3 | 4 | old and empty disks, cuts of three kinds, a leave, a blackout with five empty disks; two restores | 488,121 |
| `63990953` | c1 | 5 | flapping five times, chains, two workers killed or emptied at once; a restore | 1,901,672 |
| | c2 | 4 | none, with 90,000 in flight | 2,501,547 |
| `80846827` | d1 | 4 | expiry, heaps of 300 MB; all log nodes killed or paused, all workers old, blackouts | 462,818 |
| | d2 | 2 | flapping, both workers killed, emptied or cut apart, a deploy; a restore | 843,274 |
| `86859090` | e1 | 3 | expiry, with seven backups between purges; kills, flapping; two restores | 1,429,490 |
| `66a8e12c` | f1 | 4 | flapping, blackouts, old disks, a cut, a deploy; a restore | 1,516,679 |
| **`d22eae99`** | z1 | 4 | flapping, a chain, old disks, cuts, a deploy, a leave, two blackouts, one with five empty disks; two restores | 1,630,822 |
| | z2 | 3 | expiry, purges and quarantine; a blackout, flapping, all workers old, then empty | 460,593 |
| | z3 | 5 | none for 50 s with 60,000 in flight; flapping, a chain, two empty workers | 2,307,322 |

With every node killed, answers resumed after 8 to 18 s, which includes starting them. With all workers or all log nodes gone it took up to 9.5 s, and after any other fault up to 4.4 s.

## On separate machines

Commit `d22eae99`, on virtual machines of 4 cores: three log nodes, four workers and one for the clients. A file written without a sync was empty or gone on all seven nodes after the first loss of power.
Nodes were started again 1 to 2 s after they lost power. A silence is the time with no first answer to any request, in one trial.

| run | fault | silence |
| --- | --- | --- |
| v1, 1,768,526 IDs | two workers and a log node cut off for 6 s | 1.7 s |
| | power lost on all | 7.1 s |
| | a worker cut off one way; power lost on a worker; a worker frozen | each under 1.5 s |
| | power lost on all, and a log node and two workers come back 8 s old | 8.6 s |
| | three workers of four cut from the log for 6 s | 5.2 s |
| | power lost on all, and a log node and every worker come back empty | 9.5 s |
| v2, 1,618,867 IDs | power lost on all workers; then on all log nodes | 4.7 s; 4.8 s |
| | a log node and a worker cut off, then power lost on all, and again just after they recover | 6.8 s and 7.5 s |
| | 2% of the workers' packets lost, with repeats and reordering; a worker's clock 40 s ahead while another is cut off | each under 1.5 s |
| | the log's packets to the workers dropped, and then power lost on all workers | 8.3 s |
| | power lost on all, and a log node and two workers come back empty | 9.5 s |

## What we noticed

- **A long loop can wait long.** With no fault, a loop over hundreds of ships took up to 13 s, when 90,000 conflicting requests met a cluster that had just started. Others were answered meanwhile.
- **Wakes under flat-out load** were 21 to 101 ms late at the median, and up to 4.5 s at worst. That includes the backoff of wakes that we made abort, so it does not test the target of a second.
- In d1, a backup said that some positions since the last one could not be restored. The two were about `keepFeedSeconds` apart, so that is as documented. In e1 they were closer, and there was no gap.
- After a restart, a log node can lead no stream for about a minute. No answer was affected.

**Our own mistakes.** (1) In a2 our script waited for that minute after each fault, so we stopped it after four faults and judged what it had. The 25 s that its output
gives as the slowest request with no fault came after the last cut, which the script had not yet recorded, and our client had let its own retries queue. (2) The judge failed b1 for 146 single calls that got a 410,
which is right with expiry on. It now accepts that status only with an `expired` body, whose horizon it checks as before, and the same record then passed. Nobody else has read that correction.
(3) One start of b2 was refused before any load, for too small a heap. (4) The host would not reset connections for us, so that fault in c1 did nothing.

## Not checked

- The order of wakes and answers comes from Baton's own feed. The digests confirm it. The judge is a model of the applications, and not their uncompiled classes.
- Full, slow or damaged disks, zones, TLS and tokens, more than five workers, state larger than memory, and a Kafka of your own.
- Restores, expiry, purges, deploys and the quarantine on separate machines. A restore onto another number of workers, and an interrupted backup or restore.
- The exact bound on erasure, the quarantine's terms and its other kinds, the backoff's times, `datedIdsOnly`, lists, the feed's shards, its slow readers and its 410.
- Compile errors, the counted limits, the corners of Java, refused deploys, the Java client, the testkit, the console, the times in the guarantees, and every speed figure.

## A second reader of the judge

The change that lets the judge accept a 410 with an `expired` body was read afterwards by someone who had not written it. It is what the contract says, and any other status still fails.
