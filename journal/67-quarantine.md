# A request that kills its worker

**To repeat it:** `benchmarks/poison_requests.py PORT same` or `new`, and `bin/baton simulate faults`.

## The problem

A batch is logged only after it has run, so a request that kills its worker never counts. But its origin queues it
again in the next generation, and its client retries on every worker. On three workers with heaps of 1,228 MB and
`allocatedBytes` raised to 860 MB, one call that makes an array of 850 MB killed all three, one after another.

## The options

| | costs | |
| --- | --- | --- |
| After a crash, halve the requests that were running until one is left | about 14 crashes for a batch of 20,000, and every ordinary failover runs in small batches | not built |
| After a crash, tell a neighbour before each visit of a suspect | a system call for each visit of the first batch after every failover. A survivor would learn the ID at the second death | not built |
| Each thread notes its request in a mapped file, which the next process reports | 19 to 28 ns a visit, timed in a loop on a busy host. Nothing is known until a worker restarts | **chosen** |
| Catch what a visit throws, end the generation, and report the request | nothing, but it cannot catch a full heap: workers exit on that, since it may have hit any thread | **chosen as well** |

## The rules

- **Two generations.** Any `kill -9` of a busy worker finds some request running, and one loss of power may find one ID
  on several workers. So crashes are counted by generation.
- **One conviction for each crash.** A long rehearsal starts again after each crash, so it may be running beside a killer
  both times. The worker's own thread is suspected first, and a conviction clears the others in those crashes.
- **Reports come before batches.** A worker sends its report before it says that it is restored, and the leader runs nothing until
  the result is logged. Otherwise the killer could strike again, and overwrite the note, before the first was heard.
- **A replay is never blamed.** Its requests have counted, so refusing them would gain nothing.
- **Wakes and answers** get a new ID for each try, so they would never have been caught. The last twelve digits of that ID
  are now a keyed hash of the entity and the effect, and the quarantine holds those.
- **A release ignores earlier crashes.** Two workers that came back late would otherwise have convicted the request again.

## What we saw

In the experiment above, with the call retried on every worker five times a second and dead workers started again at once,
the ID was in quarantine after 8.3 s. **All three workers had died by then,** and a client that sold tickets beside it
waited up to 7.8 s, though it lost nothing. Afterwards its p99 was 198 ms, against 192 ms before, while the retries went on.
A failover takes under a second and a restart several, so with a few workers this design cannot avoid that one outage.
The second option might have saved the third worker. `SmallHeapTest` repeats this on one process.

One seed in seven of `bin/baton simulate faults` makes one or two of its calls killers, and the first wake or answer too.
They end the process or throw, at the first entity or at their end. Every stop also leaves an innocent request noted, once for each.
All other calls must be answered, no innocent may be in quarantine, and after a release the killers must take effect once.

## Terms, new IDs, and one worker at a time

That design had three flaws. Two unrelated kills could have an innocent request refused until an operator noticed, and since all reads of a workflow share a name, that was
likeliest for a whole workflow's reads. A killer first took every worker. And new IDs got past it.

| option | |
| --- | --- |
| Tell a kill from a full heap, through `-XX:OnOutOfMemoryError` | not built. The JVM's flags are fixed before the folder is known, the kernel ends a full container with the same signal as an operator, and a full heap may hit an innocent too |
| End a quarantine at a time of the clock | not built. A real killer would then take all workers again, and clocks jump |
| **Refuse for the first minute of each generation, and four times as long after each further crash** | chosen. It needs no clock that two workers share, and a death starts a generation, so a killer that is let in again is refused again at once |
| Hold a workflow that was running, or in a rehearsal, at three crashes | not built. Three kills would stop a cluster's busiest workflow, or its long jobs |
| Hold a workflow that made Baton throw three times | not built. A rare bug would cost more that way than the recoveries do |
| **Hold a workflow after three crashes that found it over 16 MB** | chosen. The meter marks the note before it allows that memory, for one more comparison at each charge |
| **Refuse requests over 16 MB while a worker that has gone has not reported** | chosen. The price is that such requests also wait up to 20 s after any other failover, and after a worker leaves |

`benchmarks/poison_requests.py` repeats the first experiment. [One run each](results/known-bugs/killers.txt), of 50 s:

| IDs | deaths, at | the other client waited up to |
| --- | --- | --- |
| the same | 0 and 6.9 s | 0.8 s, where it had been 7.8 s |
| new for each try | 0, 6.0 and 11.4 s | 0.8 s |

`QuarantineTermsTest` has these two cases and the innocent one on simulated workers, over several terms.

## What it does not do

- A call that kills without taking 16 MB is not stopped under new IDs, and may take all workers under one. So may any killer that is sent to all at once.
- An innocent request stays refused for as long as no generation lasts its term, and an attacker can keep a workflow refused by making it heavy.
- A crash outside any visit, as in encoding, blames nobody. One while an innocent long request runs blames that, and two in a row delay it by a minute.
- A worker that loses its folder loses its note.
- A mapped page that the system has just written out costs a fault at the next write, which a very slow disk could prolong. We did not measure that.
