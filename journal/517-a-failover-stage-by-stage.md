# A failover, stage by stage

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 213000,213000,213000 --seconds 7 \
  --fault kill:worker@2,kill:hot@2,kill:leader@2
bin/baton simulate faults --cuts --pending --workers 5 --seeds 600
```

The targets, at 200,000 sales a second: nobody waits over 1 s for a dead worker, or 2 s for a silent one. Calls that do not need it wait 0.3 s at most. The p99 is back within 1.5 times in 2 s.

## The timeline

Three kills in turn in one cluster, on a quiet host of 32 cores, with no rehearsal (a86ffafd). All are milliseconds, as the new leader saw them.

| victim | detection | claim | read | roster | restore | replay | first answer | the gap | the longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| an ordinary worker | 20 | 32 | 47 | 90 | 31 | **464** | 61 | 650 | 2,376 |
| the hot host | 9 | 25 | 26 | 43 | 17 | **354** | 73 | 480 | 2,327 |
| the leader | 35 | 22 | 45 | 80 | 38 | **252** | 50 | 520 | 1,548 |

- Each replayed 47,000 to 53,000 positions. Snapshots came every 150 ms, and one was under way 97% of the time.
- A replay's phases follow each other: parsing the input took 51 to 97, the owners' plans and writes 50 to 70, and the hot lane's calls 114 to 246.
- After the first answer, the rate needed 200 to 300 ms to reach the load.
- **The longest wait was twice the worst second's p99.** No stage explains that.

So we had four things to mend, and only one of them was in the plan. That one has [its own page](518-survivors-keep-their-work.md).

## The replay starts at the last cut

With a snapshot always under way, a replay covers one and a half periods on average. But an owner sends its delta to the standby as soon as it is packed, long before the snapshot is committed.
Once the batches before the cut are committed, those deltas are right whatever happens, since the state is a function of the log.

So the leader announces such a cut. After a failure each member unpacks its partitions' deltas, and offers them. If all offer the same cut, and the log has a batch that ends there with that digest, the replay starts there.
It costs the steady path one small message for each snapshot, and helps whoever dies.

| option | verdict |
| --- | --- |
| More frequent snapshots | They already follow each other without a gap |
| The next leader commits the unfinished snapshot | It would wait for appends of the victim's deltas, and need a rule for a snapshot of two generations |
| **Take the deltas from memory** | Chosen. Nothing that is stored changes, and any doubt means the replay of before |

One catch was found by reading. A snapshot lists the classes that its state may hold, for the review of deploys, and a replay used to find the victim's again by encoding them. The copies now carry them.

Of five faults on a disturbed host, three took the cut. They spared 60,366 positions of 108,545, 31,512 of 123,800, and 148,362 of 207,682. In the other two it spared nothing, presumably since the cut was too young: a delta needs every host's barrier, and then its packing.

## Why some calls waited twice

We first blamed the clients' backoff. That cause is real, but it was not the one in those runs, whose driver limited its calls in flight.

- **The slow start was taken for a flood.** A worker queues everything during a stall, but the stall ended at the first answers, while the queue still grew. With the measured rates, a model of one worker refused 5,200 calls. A stall now includes the next 0.5 s, and it refuses none.
- **A post was cut in two.** While its window is full, an origin still admits four calls every 100 ms, and the rest of their post went to the back of the queue. A generation's first round trip can take that long, so this hit the very oldest posts.
  A trace of four workers showed a post of 2,364 ms, whose last turn came after 2,004, when no other took over 1,942. The rest now goes first.

## The protocol

The claimant now reads the control log while its claim is on its way, and afterwards only the last records. A leader that follows itself also needs no seals of its spools.

## With the cut, before the hosts kept their work

One run each on the quiet host, after a rehearsal (bca132f81). That build still cut posts in two.

| victim | positions replayed, and spared | read | replay | the gap | p99.9 | the longest wait | the p99 of each second, from the one before |
| --- | --- | --- | --- | --- | --- | --- | --- |
| an ordinary worker | 52,143; 0 | 7 | 242 | 310 | 885 | 1,532 | 125; 868, 516, 340, 142, 150 |
| the hot host | 18,396; 35,853 | 15 | 164 | 320 | 893 | 1,384 | 80; 872, 430, 77, 92, 86 |
| the leader | 11,811; 38,093 | 7 | 104 | 300 | 684 | 1,278 | 66; 655, 179, 137, 95, 102 |
| one that froze | 107,187; 0 | 34 | 598 | 730 | 1,966 | 2,261 | 90; 1,925, 1,384, 795, 383, 139 |

## A lost message

A gap in a link's numbers ended the generation. The sender already keeps its messages for relays, so the receiver now asks for all that follows the gap. A gap that stays open for 0.4 s ends the generation as before, and so do the rules for a path that drops large packets.
`LostMessagesTest` loses one message in a hundred with no failover. It was not tried on real connections.

## What gained nothing

| tried | result |
| --- | --- |
| A first window of 256 or 1,024 calls, in place of 32 | In simulated time the longest wait was 213 and 235 ms, against 228. The first 100 ms go into finding the busy objects, whatever the window |
| Replay messages that wait for no turn | Within the noise of one seed |
| Removing the compiler's traps | After a rehearsal a kill discarded about ten methods on each worker, where it had been over a hundred. Unrehearsed, the same small cluster's replay took 236 ms in place of 68 |
| **Rarer snapshots** | At 1.3 a second in place of 6.6, the jobs took 12.9 µs a sale against 13.3, on a disturbed host. A kill then gave a gap of 0.96 s. The [hoped-for 6 µs](511-storage-was-left-alone.md) were not there, and a dead hot host's lane grows with the period. So they stay |
