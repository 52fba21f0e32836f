# Sixteen machines again

## The questions

The commit by majority, the host's pipeline, longer turns under a backlog and kept work were all tuned on one host, where packets are cheap. So, on sixteen machines:

1. Does the rehearsal now end before an opening at scale 1?
2. What are the steady p99 and the peak?
3. If the hot event's worker dies once, how long is the longest wait?

## The run

One run of 0026f5a3 at its defaults, on the machines of [page 552](552-a-billion-objects.md). [Its tables](results/speed/machine-time-0026f5a3.md) have every machine, and its audit passed.
One worker lost 38% of its time, the others up to 11%, and **the driver 31%,** which is part of every latency here. The workers ran as root, so hosts had a raised priority.

```sh
bin/baton bench --urls ... --bulk 100 --opening --scale 1 --in-flight 200000 --rate 213000,213000,600000,100,213000 --seconds 60,30,12,5,25     # seed 272643302541509
```

| | sold a second | hot p50 and p99, ms | [before](510-where-the-time-goes-on-sixteen-machines.md#the-answers-at-61a31da4), on other machines | target | a usual worker's time |
| --- | --- | --- | --- | --- | --- |
| the opening's minute | keeps up from second 2 | 65 and 557; at worst 942 from the tenth second | from second 3; a p99 of 2,023 | 3; 500 and 100 | |
| the next 30 s | 201,053 | 64 and 189; 215 for others | 105 and 266 | 100 | 23% computing, 21% kernel, 5% stolen, 50% idle |
| 600,000 offered | 394,780, at 59 µs without the log | | 299,661 | 600,000 | 33% computing, 20% kernel, 44% idle |
| alone | | 13; 22 for others | 17 and 24 | | |
| the hot host is killed | nothing for 0.9 s | the worst second's p99 was 4.1 s | | 1 s | |

## The answers

1. **The rehearsal still does not end, but it is far enough.** The loading left it 46 s, in which rests changed the generation three times. The first second sold 75,000, and the second 265,000.
2. **A sale waits for turns.** Travel takes 21 ms and positions 8, where the round trips need 2 each, and a commit now takes only 7.5. Turns of 4 ms suit the tunnels, which take most of the kernel's share.
   The one worker that lost 38% answered its calls 11 ms later than the others, and was not found slow until the audit.
3. **The hot host's machine bounds the peak.** It is 18% idle, its host's thread takes 0.79 cores, its encoders 0.57, and it sends 99 MB/s. That is 6.2 µs and 0.8 kB for each hot sale.
4. **After the kill, the backlog takes longer than the failover.** The replay took 343 ms of 907. The backlog then took 6.4 s, at 139,000 to 316,000 a second, with 1.5 million retries.
   A new host for the hot event is probably cold in its caches and its compiled code, and fills of new standbys compete with it. Neither was measured.
