# Two lost workers, and slow ones

**To repeat it:** `bin/baton bench --fault outside@5`, and kill two workers at once. `EvictionTest` has the slow worker.

## Both copies

Two of 16 workers share 22 or 43 partitions, which must then come from the log while everybody waits. [On 16 machines](267-the-stages-of-a-pause.md#on-16-machines) 22 took about 3 s, in which 13 workers each read the same 14.6 MB for one or two partitions.
The stops of 10 s were those in which hundreds of partitions had no standby yet, which [fills](278-filling-standbys-from-their-owners.md) now shorten.

| change | its own gain |
| --- | --- |
| The consumer no longer fetches ahead. It is paused from its deserializer, which needs only Kafka's public API | 240 scattered records of a real log moved 126 MB in place of 252. On loopback they took 1,287, 815 and 695 ms, against 1,106, 907 and 1,132 |
| A worker takes at least a 32nd of an even share of such partitions, which is what a base packs together | 2 or 4 workers read those records, in place of 14. We did not time that |

**What is left:** each snapshot since the last base still costs a fetch of 512 kB, and a busy cluster takes up to seven a second. A state that only grows seldom gets a base. So the stop grows with the length of the sale, and will pass 5 s in a long one.
A third copy would avoid it, at half as much disk again.

## A slow worker's return

A dismissed worker came back after 4 s, since an idle outsider is always prompt. Half a minute as a member then cleared its record, even under no load.
It now waits 20 s, then 80, 320 and 900, and only five minutes clear its record. In the simulator, a worker that is slow only as a member goes three times in 400 s.
The price is that a worker which was slow only once is missed for 16 s longer.

We had blamed a held-up thread, and thought of having the outsider burn a core as a test. But all three dismissals that the runs' counters name were for `slow_network`. Those machines' packets go through a tunnel that needs a processor, and an outsider has no traffic.

## Two dismissals with no fault

**One worker was dismissed as slow** during a warm-up. No batch had waited 250 ms for it in the seven seconds before, and it served well after its return. So that probably gained nothing.
But nothing recorded the signal or its figure, so we changed no threshold. The leader now logs both, as `found straggler`.

**One was suspected as silent** during an audit. Its whole process had stood still for 661 ms, and [the limit under load](268-how-long-a-silence.md) is 500. The rule worked as designed, but the failover stopped everybody for 2.5 s, where waiting would have cost 0.7.
A limit of 800 ms would have spared it, and would put each real freeze over its aim of 1 s. We kept the limit, so such machines miss the aim of a half-hour with no false failover.
