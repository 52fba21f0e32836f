# A quicker hot path

**To repeat it:** `bin/baton bench --urls ...` with `benchmarks/phases.py` beside it, with the flags below.

## The problem

With deferral, the peak of pure checkouts on 128 machines had fallen from 381,618 to 249,513, and p99 at 200,000 was 401 to 528 ms.
`benchmarks/phases.py` showed where a batch went. Two things are serial: the hot event's owner runs one step of every hot checkout, at 1.4 to 2 µs,
and the hot huddle's host then runs all of it, at 7 to 8 µs. In the huddle's profile, 28% was finding objects in tables, 21% writing them back, and 5% sorting
the calls. Nearly all of that was cache misses: a batch's objects were built when their packets came, and used much later in another order.

```sh
bin/baton bench --urls ... --scale 0.1 --bulk 100 --rate 320000 --in-flight 100000 --seconds 20 --warmup 30
benchmarks/phases.py http://a:8080,http://b:8080,...
```

[The raw output](results/speed) has the runs on separate machines. Those differ by a factor of two, and the same twelve took 30 ms for a batch in one minute and 80 to 130 ms
ten minutes later, when a fifth of their time was stolen. **So only runs that took turns compare, and the first three rows below did not.**

## What we tried

| change | what it did | evidence | kept |
| --- | --- | --- | --- |
| Leave calls and loans in their packets until their transaction's turn (`Inbox`, `Loans`). Send an object with one user back at once. Let origins and owners write the log | 5.0 to 5.7 µs for a hot checkout became 4.5 to 4.8 | one run each, four workers on a busy host | yes |
| Claim the entity that a workflow names after its request, even if the run ahead stopped short of it | 8 rounds became 7, since no absence has to be checked | counted | yes |
| Append the calls while the huddles run, and only the strikes afterwards | From a batch's end to its commit: 38 to 55 ms became 24 to 26 on 128 machines | different machines | yes |
| Give the largest huddles to a clearly quicker or roomier worker (`HostSelector`) | On twelve machines, 243,000 with it and 238,000 without, which is noise. [On 128](#128-machines) it pays | five or six runs each, in turn | yes |
| Encode a stored key once, and open slots in groups | 19.7 µs of engine time for each request became 18.5; better on six of eight machines | in turn | yes |
| Prefetch further ahead when allocating | 18.5 became 18.1, and 18.5 with fewer flags | in turn | no: noise |
| Promote what survives one collection, and not fifteen | With none at all, pauses fell from about 300 to 120 ms in 8 s over twelve workers | one run | yes, at one |
| ZGC and Shenandoah | Neither finished a run in its 100 s. ZGC took 17 to 21 s to start, and had no huge pages | one run each | no |
| Two workers on each machine of four cores | A peak of 268,000 against 243,000. At 200,000 and scale 1, p99 was 201 to 277 ms against 490 to 2,343 | the peaks in turn, five each | as advice |

A worker's speed is the time that it takes to start a request, averaged over 64 batches. That is the same work on every worker, whereas hops and huddles depend on what it
owns. It is a measurement and not a controller: the rule is fixed, and a wrong choice costs one slow host and some kept copies.

## 128 machines

All on the same machines, at a4dcae8. Only the first row's peak finished its audit: our script's time limits cut the others short.

| | p99 of the median second at 216,000 offered | sold a second at 500,000 offered | a hot checkout |
| --- | --- | --- | --- |
| as it is | 298 to 323 ms | 230,612 to 248,093 | 3.2 to 4.7 µs |
| without the choice of a host | 639 to 671 ms | 205,736 and 241,137. A third run was cut short, but had 8 s at about 310,000, on a quick owner | 7.5 µs, and 4.6 there |
| 6c2e9c7 | 308 ms | 272,923 to 292,795 | |

So the choice of a host halves the latency, and **the peak is still about 15% below the first version's, and half of the target.** On other machines, an hour earlier, one driver of four sold 79,000, which
suggests 317,000. At the peak a batch of 90,000 took 333 ms: the huddle 128, the hops 100, lending 46, the plan 27 and the start 25. The hops wait for the hot event's owner, and nothing chooses that machine.

**The latency is set below Baton.** A batch of 84 ms had 9 ms of work on the median worker and 18 in the hot huddle. The rest is seven rounds of about 8 ms, where the least round trip between two machines is 2 ms and a
round is two legs through the slowest of 128 tunnels. The same code on twelve machines has rounds of 3 ms. We saw few short stalls this time: of 180 seconds, the worst had a p99 of 610 ms. One cause of them is ours: workers fill
their young generations at the same pace, so they collect in waves, and in such a window a batch took 138 ms and not 87.

`onsale` answered 94,901 a second and `festival` 122,587, against a target of 200,000. In `festival` three fifths of all requests end in one huddle. In `onsale` a hot checkout went from 7 to 18 µs during the run, and its step at
the event slowed likewise. We take that to be the example's own search through sections that picks have left nearly full, but did not profile it. **One overloaded run of `festival` was silent for 14.5 s, and we do not know why.** It began just after
we had killed another driver, the workers' logs were lost, and a repeat was silent for 0.5 s.

At d22eae9, on 128 slower machines, three audited runs had a p99 of 391 to 451 ms. On one 32-core host [the peak did not move](results/speed/final-commit.txt): 173,000 to 212,000, against
194,000 to 218,000 for 6c2e9c7. Nor did `exchange` and `social` gain, presumably since they mostly use cached loans.

## A thousand workers

| on 16 machines of 8 cores | sold a second |
| --- | --- |
| Four large workers, but the huddle stayed on a small one, whose sub-batches were too small to be timed | about 73,000, unaudited |
| Room comes before speed; 500 ms for a huddle on a crowded host | 70,000 to 87,000 at scale 0.1, unaudited |
| An eighth of a small heap for a batch, and not a sixteenth; scale 0.5 | **106,178 to 142,481**, audited, where the first version sold 172,595 to 181,457 |
| The same, all small | **43,092 to 56,816**, audited, where it sold 75,338 to 96,924 |

Both miss their targets, and are slower than the first version was on other machines. A round took 30 to 100 ms, with up to a fifth of three machines' time stolen. So only a huge batch is quick,
and the smallest memory budget bounds it: the hot event's owner, and with no large worker its huddle, has 13 MB and no optimising compiler.

## What we did not build

- **More threads for the huddle.** Unpacking, encoding and sending are 37% of it, and it is 38% of a batch at the peak, so the most to gain is a seventh. The first scheduler's
  second thread won a tenth of its huddle.
- **The next batch's hops during this one's huddle.** It could nearly halve a batch. But which section a checkout gets depends on the event's counter, and the hops would see that
  counter a whole batch late. They would claim the sections that the running huddle is using up, and every hot checkout would miss.
- **One worker with several engine threads.** Two workers on a machine get the same parallelism without shared state, for a quarter more CPU.

## Wrong guesses

- **That the huddle was the whole serial part.** The step at the hot event's owner is half as long again, and it runs on whichever machine the key hashes to.
- **That choosing the host would help everywhere.** Among twelve machines the phases in which all work are two thirds of a batch, and they wait for the slowest.
- **That prefetching would halve the remaining cache misses.** It won 6%. What is left is spread over hundreds of places.
- **That the test of workers cut off from the log failed because of the new appends.** Over 30 seeds it missed its 4 s in four cases before the change, and in five after. Its one seed had been
  lucky. The leader now acts on a report when it comes, and the worst of the 30 is 4.0 s.
