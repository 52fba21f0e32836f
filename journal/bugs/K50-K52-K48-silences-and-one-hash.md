# K50, K52, K48: two silences on large clusters, and keys with one hash

None of these was reproduced. No large cluster was at hand.

**K50: `festival` on 128 machines was once silent for 14.5 s.** We cannot tell why, since the logs were lost. [One cause of such waits](overload-long-waits.md) has since been found and fixed: a turn of reservations
took a batch for each fetch, for up to 1,000 of them, while a hot object stayed reserved. Posts are answered whole, so that looks like silence. But [a recorded run](../results/speed/mixes.txt) of `festival` on nine workers had no overdue request.
The run also began just after another driver was killed, and [calls that nobody waited for](recovery-5-abandoned-calls.md) then kept their turns. That is fixed too, and fits better. Neither is proof.

**K52: `onsale:2500000` printed nothing in 85 s.** This is most likely no silence of the cluster. The 85 s included generating the traffic and the set-up, and the driver prints only at the end.
Generating a fifth of that traffic took 8.5 s of processor time on a busy host, and gave a million lines. So the whole takes about 40 s, before 625,000 buyers are set up, and the load at 95,000 a second takes 26 s more.
Smaller runs of `onsale` [end normally](../results/cost-of-0.2.1.txt).

**K48: keys with one `hashCode` all go to one worker.** This stands. A key's partition is part of every snapshot and backup, so another hash would need all stored data to be moved.
Whoever may choose keys can as well send every call to one entity, which also loads one worker. What they can add is that the entities fill that worker's disk, and not all disks evenly.
No answer is wrong for it. `PlacementTest.knownIssueKeysWithOneHashAreNot` shows it.
