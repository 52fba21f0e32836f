# Overlap: batches without rounds

A prototype scheduler for real compiled applications. `run-node.sh` starts a worker, and `run-local.sh` several. Each heading of `results.txt` has their flags.
**The log is only a 10 ms delay. There is no disk, HTTP, standby, snapshot or recovery.**

## The protocol

An **object** is a stored entity. Every worker has four roles: the **door** takes calls; the **courier** prepares requests whose IDs hash to it;
the **owner** stores objects whose keys hash to it; the **host** runs requests on one thread. Worker 0 is also the **leader**.

A **batch** is just a number. A worker raises it every 2 ms, and whenever a packet carries a higher one. One host's share of a batch is a **part**.

1. **Scout.** The request's continuation hops through up to three owners, and each lends its object to the courier. The courier then runs the whole request on
   those **loans**, with **stand-ins** (dummies) for the rest, and borrows any further keys. All these runs are undone.
2. **Send.** An object used four times a second becomes a **resident** of a host, and is no longer lent. The courier sends the call and loans,
   as one **parcel**, to the host of its hottest object, or else to itself.
3. **Order, then run.** When a batch closes, the host orders its deferred parcels and up to 1,500 new ones, and runs them. A **position** is (batch, host, index).
4. **Strike.** A request that lacks an object is undone and deferred, and the host pulls that object. If it is hotter elsewhere, the request goes there instead.
   Hosts **read ahead** keys with rising numbers, and **keep** loans of classes that they often miss.
5. **Log.** The host appends its part. Every 5 ms the leader appends a **manifest**, naming each worker's last logged part. A late worker is left out.
6. **Release.** Results and objects leave a host once the leader knows that their part is logged. The door replies once a manifest commits it.

With `--wait-for-all`, objects leave at once, and a manifest commits only batches that everyone has logged, as today.

Continuations only scout: the real run is always at a host.

## Why it is right

**Serializable.** An object has one holder at a time, even for reading. It leaves a host after that batch has closed, in a packet that raises the receiver's
number. So its next use has a later position.

**Strict.** A courier sends a parcel only once the leader has echoed a heartbeat sent after the call arrived. So its batch is later than any that was answered by then.

**No deadlock.** Requests have fixed ages. A courier that is still gathering yields loans to an older request. A parcel that must wait turns its loans into residents,
which an older request can take. Hosts never block. So the oldest waits only for requests that will run.

**Starvation** is unlikely, but not excluded. The oldest request keeps what it has and learns a key with each strike, but gives up its objects when sent to another host.
The real system must stop redirecting it after a few moves.

**Request IDs.** The courier joins duplicates and stores the reply. **An absent key** is lent like any object, as empty bytes. **Reads** are treated as writes, and logged.

`--check` reruns everything serially, comparing replies, IDs and real-time order. It passes on nine workloads with stalls and duplicates, and on 16 and 32 processes.
It uses the compiled classes, so it judges only the scheduler.

## Reasoned, but not implemented

- **Manifests are closed under dependency,** since nobody sees a part's objects before the leader can include it. Replaying the committed parts in position order gives the same state.
  Parallel replay needs their keys logged too.
- **Snapshots.** The leader names a future batch. On passing it, each host sends home copies of its changed residents. Versions carry their batch, owners keep the last one
  before the cut, and counted messages show when all have arrived.
- **Fencing** stays as today: when any worker, host or leader dies, a new generation fences the old manifests, drops all loans, and replays from the snapshot. Unanswered clients retry.
- **A failure is not local.** A dead host had the only current copy of its residents, and its unfinished loans belong to everybody. Local recovery would need each part's incoming
  objects in the log, and every write-back at a standby.
- **Failover in 0.5 s is unproven.** Replaying today's 0.7 s between snapshots takes about 0.5 s on the hot thread alone at a million a second.
- **Timers and effects** remain calls that owners submit. A resident's timer or effect must be reported to its owner after each part, and acted on only when committed.
- **Deploys** end the generation, as today.
- **Time and positions.** `Request.time()` must follow the batch number. These positions pass the contract's 53 bits after 70 minutes, so hosts need narrower ranges, shared by load.
  The feed must wait for the slowest host.

## Measured

Three processes on twelve busy cores, 1 ms added per leg, one run each; repeats differ by up to 30%. Flat out has 20,000 in flight.

| flat out | answers/s | p99 ms | busiest host's share | its µs each |
| --- | --- | --- | --- | --- |
| checkout, 30% hot | 174,000 | 225 | 43% | 3.8 |
| checkout, 0% | 203,000 | 156 | 35% | 4.3 |
| checkout, 100% (two runs) | 152,000; 198,000 | 200; 150 | 100% | 2.6 |
| onsale | 188,000 | 176 | 45% | 7.4 |
| festival | 180,000 | 216 | 96% | 5.4 |
| hot-buyers | 137,000 | 495 | 99% | 4.0 |
| exchange | 189,000 | 156 | 100% | 5.0 |
| shop | 188,000 | 167 | 96% | 5.2 |
| social | 68,000 | 491 | 98% | 14.3 |

| p50 / p99 ms at 100,000/s | calm | each worker stalls 30 ms every 2 s |
| --- | --- | --- |
| onsale | 53 / 78 | 55 / 111 |
| onsale, `--wait-for-all` | 49 / 70 | 52 / 90 |
| festival | 55 / 109 | 56 / 113 |

While one of 16 workers is frozen, about 55% of answers continue. With `--wait-for-all`, none do.

| idea | with | without |
| --- | --- | --- |
| read-ahead (100% hot) | 198,000 | 15,000 |
| keeping loans (exchange) | 189,000 | 38,000 |
| 1,500 parcels a batch (overloaded festival) | 171,000 | 91,000 |
| a courier thread (onsale) | 188,000 | 125,000 |
| scouting by continuation (onsale) | 188,000 | 182,000 |
| decoding and encoding threads (onsale) | 188,000 | 199,000 |

The last only shortens a hot checkout, from 3.0–3.9 µs to 2.5–2.8.

## Roofline

- **One hot event** gets about 330,000 checkouts a second at 3 µs; 274,000 was seen. At 30% hot that caps a cluster near 1.1 million.
- **CPU** is 35 µs a request, of which the network thread takes 12. So a worker handles about 80,000 a second, and 16 at most 1.3 million, before network costs.
- **The real system adds** about 20 µs for HTTP, disk, deltas, standby and Kafka. That is 11 cores for 200,000 a second, and 55 for a million.
- **Waits** are about eleven legs and two appends in series. At 12,000 a second the median was 56 ms on 16 processes, and 82 on a grid of 32.

## Known weaknesses

- **Dense traffic gathers on one thread.** Five mixes above will not grow with machines. No object is shared for reading, so one price list gathers all its readers.
- **Long workflows** hold many loans, need a strike per dependent key, and stop their host while they run. Raffle's draws, each depending on the last, waited up to 10 s.
- **Big entities** travel whole, four times a loan. Placement ignores size, and must not.
- **B+-tree descents** (untested) get a stand-in of the wrong level, so each cold level costs a round trip. Every descent needs the root, so one index gathers on one host.
  Read-ahead cannot predict node names that do not count upwards.
- **Placement** rests on a dozen tuned constants, and overload multiplies strikes. Admission must bound what is in flight.
- **1,000 workers** mean 200,000 heartbeats a second at the leader, and manifests listing everyone. Rows must aggregate them. Sixteen workers already make 3,000 appends a second.

