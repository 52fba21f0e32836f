# Gather: a scheduler in which no step involves all workers

A prototype that runs real compiled applications over TCP. `run-node.sh` starts one process, and `run-local.sh` several. Each heading of `results.txt` has their flags.

**Simulated:** the log, as a 10 ms wait. **Absent:** disk, standby, HTTP, retries, deletion, timers, snapshots and recovery.

**Unlike in Baton, no continuation travels.** Objects and whole calls do. Each batch is still ordered before it runs.

## The protocol

A request arrives at its *origin*. A key hashes to its *owner*, which lends the object to one holder at a time. A *host* runs requests. Every worker plays all three parts. An object is *hot* at eight asks a second, and then stays with a host. One *sequencer* gives out *positions* in the serial order.

1. **Scout.** The origin claims the request's ID, and makes a *trial*: a run that is undone. *Stand-ins*, samples of the same class, replace missing objects, so one trial finds many keys.
2. **Borrow.** It asks the owners, and repeats the trial. Cold objects are lent, and become the request's *luggage*. For a hot one, the owner names the host.
3. **Join.** Call and luggage go to the busiest such host. Without one, the origin hosts.
4. **Order.** The host seals up to 500 requests as a batch, and gets consecutive positions and a time from the sequencer.
5. **Run,** in order, without the network. Each object used gets a *stamp*: this position and host.
6. **Strike.** A request that lacks an object, or meets a later stamp, is undone. It *pins* what it needs, so that no younger request can take it away, and joins a later batch once all is there.
7. **Log.** The host appends the calls, returns the luggage, and reports the other hosts' stamps that it read.
8. **Commit.** Every 5 ms the sequencer appends a *manifest*. That lists each logged batch whose *sources* are listed: its host's earlier batches, and those whose stamps it read. Then replies go out.

## Why it is right

**Strictly serializable.** An object has one holder, and its stamps only rise, so each request sees what a serial run by position would. A request sent after a reply is sealed later, so its position is higher. Sources have lower positions, so commits never wait in a cycle.

`--check` replays serially and compares every reply. Eleven workloads pass, nine of them with injected stalls, and `festival` also on 32 processes. Without stamps it fails.

**No deadlock.** Each request has a unique *age*. Owners serve the oldest asker and recall the object, which the holder gives up unless an older request needs it. Luggage cannot be recalled, so a request that must wait first turns it into pins. Only a *detour*, to borrow from a lesser host, waits with luggage, for at most 60 ms.

**No starvation.** A request changes host at most four times. After 16 strikes it is *overdue*: younger requests on its host cannot use its pins either. Its keys then stop changing, and each attempt gains one. That cut one test's longest wait from 2,064 to 95 ms. Keys made from the time can still starve.

**Absent keys** are lent and stamped like objects. **Reads** run like writes.

## Reasoned, but not built

- **Request IDs.** The prototype claims each and stores its reply, but stops on a duplicate. Make the ID's record luggage: it then commits with the request, and a duplicate waits its turn and finds the reply.
- **Reads** need no logging, but must wait for their sources.
- **Timers and effects** stay state, and wakes stay calls. Hosts must tell owners of due times at once. An effect leaves only when its stamp is committed.
- **Deploys** end the *generation*, a time of fixed members and code, as today.
- **Snapshots.** The sequencer picks a position P. A snapshot holds each key's last version stamped at or below P. Hosts send that version home before changing or passing on the object, and owners keep it apart. It counts when every host has reported, and all batches through P are committed. Only the encoding is built.
- **Replay** runs the committed batches by position, less their strikes. Others leave gaps, which is safe since nothing committed read from them. To replay in parallel, log each borrowed key and stamp, and wait for that version.
- **Fencing.** Manifests use today's fenced control stream, so a deposed sequencer commits nothing. When a worker, host or sequencer dies, the generation ends, all loans are void, and everyone replays from the snapshot. That takes 1.3 s today. **Nothing here gives 0.5 s.**

**Can failure be local?** A stall already is. With one of 15 workers frozen for a second, two thirds of the answers kept coming. A frozen sequencer stops everybody. To keep a death local:

1. A manifest fences that one worker, and drops its unlisted batches.
2. No object leaves a host before its batch commits, so nobody else must undo.
3. Hosts keep returned values until the next snapshot. They resend them to the new owner, and report their loans.
4. The dead host's batches are replayed alone, so their borrowed values must be logged too.

That is a second project.

## Measured

Three processes share twelve cores, flat out, with 1 ms added to each message. Each row is one short run.

| workload | answers/s | p99, ms | CPU, µs each | busiest host's share |
|---|---|---|---|---|
| checkout, 30% hot | 331,000 | 91 | 22 | 54% |
| checkout, one event | 316,000 | 96 | 18 | 100% |
| onsale | 227,000 | 203 | 28 | 54% |
| onsale, paced | 100,000 | 81 | 45 | 52% |
| festival | 240,000 | 187 | 28 | 86% |
| hot-buyers | 305,000 | 100 | 19 | 100% |
| exchange | 163,000 | 270 | 17 | 100% |
| shop | 115,000 | 322 | 35 | 97% |
| social | 57,000 | 930 | 42 | 96% |

| `--without` | which is | thousands/s |
|---|---|---|
| readahead | fetching keys that end in rising numbers early | one event: 316 to 29 |
| and shadow | trying struck requests in sequence, to find all their keys | 9 |
| standins | | 44 |
| luggage | | 169 |
| offload | two threads for codecs | 274 |
| keep | retaining luggage that is soon missed | exchange: 163 to 39 |
| detour, split | keeping hot groups on separate hosts | festival: 240 to 218 |

Appending during the run (`overlap`) and holding luggage until it is logged (`holding`) showed no gain.

## The roofline

- **One hot object** gets one thread: 2.9 µs a checkout, or 350,000 a second. At 30% hot, that caps any cluster near 1,100,000.
- **`onsale` slows itself.** `Event.holdBest` scans ever more nearly full sections. One event fell from 175,000 to 57,000 a second within 1.7 million requests, and 200,000 needs 60,000. No scheduler cures that.
- **Latency** is ten one-way messages and two appends: a median of 43 ms here.
- **The real system adds** about 18 µs a request for HTTP, stores, deltas, standby and the log's client, and 5 in the brokers. So expect 40 to 45 µs on workers, against today's 51. The gain is less idling.

## Known weaknesses

- **Dense traffic ends on one host,** as the last five rows show. More machines will not help those. Even readers hold objects exclusively, so one price list draws everything together.
- **Keys that come from hot state** cost many strikes, unless read-ahead guesses them. The overdue rule halves the rate there.
- **Long workflows** cost a round trip for each dependent key, rerun from the start each time, and hold their objects meanwhile. They block the host's thread.
- **Size is ignored.** Eight 400,000-entry maps take 284 changes a second from 33 callers (today: 3 to 15), since hot ones stay put. Cold ones travel whole, and a change takes about a second. Large objects must stay home and attract the request.
- **B+ trees** live on their root's host, and stand-ins cannot guess a descent. Inserts reach 46,000 a second with scattered keys, 30,000 with rising ones, and 5,000 from a hot counter (today: 9,000 to 20,000).
- **1,000 workers** are untried. A request's 10 to 17 messages would seldom share a packet, and so need relays.
- **The sequencer** handles four messages a batch. We saw 6,700 batches a second, and never its limit. With 1,000 hosts it needs a tree of aggregators.

