# Checking the promises under both schedulers

Since [the last check](156-checking-the-promises-again.md), the log nodes' check of their disks, their handover, the store, admission, effects and replay have changed, and draining and HTTP/2 are new.
A model that wrote none of that ran [the independent check](results/promise-checks/README.md) on new seeds, and added P141 to P164 and L18 to L22 to `benchmarks/faults/promises.md`.

## The runs

Every run is listed, in order. They ran two at a time, and at times beside a build, on six cores of a host of 32, so no time here is a figure. The first three also shared four of those cores with other tests.
The load is the host's, sampled every 15 s. "Held" counts promises; a plan does not check the others. With `BATON_SCHEDULER=async`, every worker's `baton_hosted_requests_total` was above zero.

| commit | plan or scenario | seed | scheduler | load | request IDs | held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 79513521 | [default](results/promise-checks/default-22344.txt) | 22344 | default | 106 to 205 | 167,785 | 75 | **P13 chains** |
| 79513521 | [storm](results/promise-checks/storm-12617.txt) | 12617 | default | 106 to 187 | 34,101 | 51 | **P8 only-time** |
| 79513521 | [lonely](results/promise-checks/lonely-5709.txt) | 5709 | default | 165 to 195 | 10,738 | 45 | none |
| 79513521 | [minority](results/promise-checks/minority-24013.txt) | 24013 | default | 136 to 191 | 4,631 | 44 | none |
| 79cd7d5b | [default](results/promise-checks/default-13697-async.txt) | 13697 | asynchronous | 107 to 246 | 131,653 | 74 | **P11 hot, P13 chains** |
| 1af7dc43 | [storm](results/promise-checks/storm-27480-async.txt) | 27480 | asynchronous | 124 to 246 | 12,276 | 52 | none |
| 05e53d18 | [rolling](results/promise-checks/rolling-16261.txt) | 16261 | default | 107 to 163 | 65,965 | 54 | none |
| 7cd3db27 | [arcade](results/promise-checks/arcade-5680.txt) | 5680 | default | 60 to 160 |  |  | none |
| 4a907f27 | [holds](results/promise-checks/holds-1.txt) | | default | 75 to 104 |  |  | none |
| 44ac2649 | [default](results/promise-checks/default-11899.txt) | 11899 | default | 14 to 112 | 287,623 | 75 | **P13 chains, P67 no-crash** |
| 44ac2649 | [cold](results/promise-checks/cold-7203-async.txt) | 7203 | asynchronous | 69 to 90 | 27,473 | 40 | **P11 hot, P13 chains** |

No run showed lost data or a wrong answer. These broke a limit on time:

- **`storm` 12617 broke P8,** with 61.1 s of silence where 60 are allowed. One log node came back empty while another was still starting. Nothing hung: a log node took 10 to 18 s to launch, and 23 to 34 s more to start Kafka.
- **`default` 22344 broke P13,** which is [still open](bugs/overload-long-waits.md). Walks waited 72 s on the cold cluster and 69 s under overload, where 30 are allowed. It ran 41 and 610 requests a second, about a tenth of the last check's rates.
  We had guessed that the cores would bear two runs beside the tests, and they did not.
- **`default` 13697, with the asynchronous scheduler, broke P11 and P13.** The cold cluster answered nobody for 6.4 s, where 5 are allowed, although it gave about 14,000 requests their times meanwhile. One worker hosted nine tenths of that spell's requests.
  Our guess, which we did not test, is that cold origins open too many requests at once. A walk and a chain waited 35 and 37 s.
- **`cold` 7203 broke the same two,** with 10.5 s of silence and a wait of 58 s. It is the first spell of `default` alone, after a change to the origins' window that was meant to help. It ran beside another run's faults, so it cannot show whether that change does.
- **`default` 11899 broke P13** on the cold cluster, where a walk waited 47 s beside the end of `arcade`. Under overload it waited 16 s, at 7,657 requests a second, which is no worse than at the last check.
  But the cold spell ran 39 requests a second, and 41 in `default` 22344, against 558 and 671 at the last check. Shared cores may explain that, and we have not ruled out a slower start. This run also [broke P67](#an-empty-log-node-crashed).

`holds` and `arcade` are the project's own scenarios, with their own judges. `arcade` had 14 faults of its 52, for lack of time, and 1,388,195 requests.
It passed, but its clients saw stalls of 107 s and 65 s around the two losses of power. In the first, all workers had just been killed too, and workers served for about 30 s of it.

[The hang on an old disk beside an empty one](156-checking-the-promises-again.md#an-old-disk-beside-an-empty-one) is gone. In one run of the same script on 40560d69, the cluster served after 17 s, with its data.

## An empty log node crashed

In `default` 11899, log node 0 had just started on an empty folder when node 2 lost power. Node 1 gave up being the controller, and told node 0 so by `EndQuorumEpoch`.
Node 0 had fetched no list of voters yet, so Kafka's Raft client knew no address for node 1, and ended the process with `Unknown leader endpoints`. The check started it again, and it began to catch up.
The stack has only Kafka's code, so we take the bug to be old, but we did not try an earlier release. It was [fixed later](225-a-resignation-without-an-address.md).

## A plan for what is new

No plan reached draining, the probes, HTTP/2 or `backup --follow`, so we added `rolling` to a copy of the check. Its traffic and judge are the others', but 70% of its exchanges go by HTTP/2, on one connection from each client process to each worker.

| it does | and requires |
| --- | --- |
| stops each worker by SIGTERM, as soon as the last one's `/startupz` is 200 | `/readyz` is 503 within 3 s, calls to that worker commit for 6 s, and some worker is always ready |
| stops each log node likewise, by its `/readyz`, and empties it half of the time | it ends within 30 s, and no silence lasts 20 s |
| cuts off an idle leader, and then another worker | its `/readyz` is 503 within 12 s |
| runs `backup --follow` through all that and a storm, and kills it | its positions never go back, and a restore to a reply just before the last one agrees with the serial run |

Workers ended 11.8 to 13.7 s after SIGTERM, and log nodes after about 2 s. A worker that was cut off stayed ready for 2.9 s. After the storm the follower was 1.4 s behind.

## Are the changed checks as strict?

Two changes to the independent judge were ours, and another reader found both as strict.

- Any 2xx now answers an `Effect<Void>`, so the judge counts a 200 with a stray body as an answer that the receiver gave, for that class only.
- `default` 22344 could not be judged at first. A worker was killed between an effect's headers and its body, and the judge tried to parse the empty body. Such a request now counts as no delivery, but its ID must still be that of a committed effect. We judged the same record again.

The others were made by the authors of the code.

| change | verdict |
| --- | --- |
| P32 allowed 200 for 5 s of a change of generation, and 503 while a worker drains | **Weaker,** on purpose. P32 has its old words again, and the exception is L18. No test holds a change of generation for over 5 s to see `/readyz` turn |
| `SimulatedReceiver` | As strict. It keeps both of its checks, and adds the rate, 429s and unknown fields. It sets a bound on calls in flight and does not judge it, and no test requires that a seed met the rate |
| [The model of the disks](165-the-disk-check-as-a-state-machine.md#where-the-model-was-wrong) lets an empty node format itself as a founder | As strict. A loss or an endless wait after that still fails |
| That model lets no copy return that knows an epoch which every disk has forgotten | **It excluded more than the manual did.** See below |
| The campaign `STORM_WITH_CRASHES` | As strict, since it only adds |
| `ConvoysTest` replaces the planted bug that a convoy waits for ever | By reading, the test fails on that bug. Nothing now shows that a campaign would find such a hang |

We ran the model without its exclusion, and 17 of about 264,000 seeds lost a committed record of the controller. In 14, all three disks had been replaced at some time. In the seeds 214,711, 227,412 and 248,453 only two had.
In the first of those, two nodes ran on old copies, and then one got its later folder back. The manual excluded only copies of all the folders, and spoke only of a crash. It now excludes this too, which makes the manual true and mends nothing.
We did not try it on real nodes, so we do not know whether a request can be lost that way. Nodes [now look for such a fork](224-two-histories-of-the-log.md).

## Has the cold start become slower?

The cold spells above ran about 40 requests a second, where the last check's ran over 550. So we ran `cold` three times at once, with the new seed 14726, each on eight cores of its own on an almost idle host.
The old and new builds agree, which points to the shared cores. All three held every promise that the plan checks. That does not undo the failures on busy cores.

| | requests a second | longest silence | longest wait |
| --- | --- | --- | --- |
| 6fff35fc | 2,234 | 0.9 s | 16.6 s |
| 44ac2649 | 2,123 | 1.0 s | 16.8 s |
| 44ac2649, asynchronous | 1,714 | 1.0 s | 14.9 s |
