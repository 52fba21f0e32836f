# A failover in a large cluster

```sh
bin/baton fleet --workers 128 --rate 200000 --runs 5 --kill=WORKER,LEADER,HOT,LEADER --cpu --seed 2
bin/baton fleet --workers 1000 --rate 100000 --runs 3 --kill=WORKER,HOT --cpu --scale 0.001
```

On 128 machines a death cost up to 3 s, and among 1,000 workers 13 s. The aims are 1.5 and 3 s.
With `--cpu`, each simulated event takes the processor time that it took here. That shows a replay's work, but neither a cold JVM nor a noisy machine. **None of these changes has been timed on separate machines.**

## Where the time went

| ms | positions | detection to restore | replay | first answer | the longest wait |
| --- | --- | --- | --- | --- | --- |
| 128 simulated workers, the hot host | 184,724 | 78 | **623** | 47 | 1,162 |
| 1,000 simulated, an ordinary worker | 17,178 | **517** | 323 | 10 | 2,183 |
| 45 noisy, overloaded machines, an ordinary worker | 127,206 | 422 | **1,198** | 78 | |
| 43 of them, the leader | 381,052 | 1,875 | **1,438** | 135 | |

The last row includes 1.3 s of reading partitions from the log, presumably since the kill of 13 s before had left them without standbys.
A dead leader or hot host has the hot event's calls replayed in order, at about 12 µs each. So what counts is the time since the last cut.

## The changes

| change | why | its gain |
| --- | --- | --- |
| Early snapshots count at most 16 workers | 2,000 requests for each of 128 workers never ran within a period, so none was ever early | The longest waits for the leader and the hot host fell from 1,207 and 1,162 ms to 756 and 865. The log gets three times the records |
| The deltas' turns end within a third of the time between two cuts | On the real machines a snapshot took 850 ms, and the next cut waits for it. By their bytes, the turns were 466 of those | By arithmetic, 570 ms. Simulated deltas are too small to show it |
| A roster is encoded once, and not for each child | The leader of 1,000 has 62 | Their restore fell from 247 and 199 ms to 84 and 78 |
| A lane sends an owner its results at 512 KB over the number of owners | No piece reached 64 KB, so all left after the last call | That tail was 35 and 60 ms at 128. The gain was not timed alone |
| Lanes go to the workers whose hosts ran most | They went to the last workers, which may never have run the application | Not timed, since all simulated workers share one JVM |
| A dead host's objects go to a worker that was a host before | They went to the one that took its number, which has run nothing while only the leader's row hosts | Not timed, likewise |
| The leader waits up to 400 ms for a surviving host, and not 150 | In the third row, the hot host's last batch needed about 330, so its whole lane presumably ran again | Not timed |
| [A slower origin keeps its share](691-origins-share-one-queue.md) | Its calls waited longest in a backlog | 2,451 to 1,937 ms, in a model |

## The result

These are the longest waits in ms, in simulated time. Each is one kill. With no fault it is about 300.

| 128 workers, all of them hosts | before | after |
| --- | --- | --- |
| an ordinary worker | 615; 777 | 742 |
| the leader | 1,207; 2,031; 1,607 | 918; 1,002 |
| the hot host | 1,162; 975 | 800 |

Among 1,000 they were 2,051 for an ordinary worker and 1,587 for the hot host. That build lacked the second and the last three changes, and had the room of the next table.

## What gained nothing

| tried | result |
| --- | --- |
| [A workflow's room outlives its generation](prototypes/inherited-room.patch), so that more than 16 calls set out at first | At 64 workers, the longest wait exceeded the gap by 245 to 346 ms, against 200 to 417 |
| That, with the whole last window or a quarter of it | 283 to 370 ms at 64 workers. At ten, the longest wait rose from 119 to over 160 |

After the gap, the longest wait is hardly longer than a calm second's. So the slow start costs little where code is warm.

## What stands in the way

- **A process's first failover is cold.** Four workers on four crowded cores had first gaps of 2.15 and 0.80 s in two runs, and later ones of 0.16 to 0.43. An engine thread was seen linking lambdas in an event of 412 ms.
  After `baton aot`, whose training has a failover, one first gap was 1.0 s, so those cores are too noisy to show its gain. A worker that has had a quiet minute has [rehearsed](465-the-dress-rehearsal.md) one.
- **One snapshot is under way at a time,** so the noisiest machine decides how much is replayed. Cuts that go only to the standbys' memory would end that, but an overlay, a barrier and a delta all assume one cut for a snapshot.
- **A dead leader still voids the hot host's last batches,** and with them all its kept work.
- **Every worker sends every other three messages in a replay.** Among 1,000, those of the claims and plans took about 110 ms.
