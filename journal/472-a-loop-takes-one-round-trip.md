# A loop over cold entities takes one round trip

```sh
mvn -pl verification/conformance -am test -Dtest=IndependentCallsTest
```

## The problem

A workflow that read or paid 20 cold entities took a hop for each. A scout finds such keys in one trial, but `JourneyLength` [learnt that](262-chains.md) only from a traveller that used up its 64 hops.

## The options

| how to learn that a workflow's calls are independent | |
| --- | --- |
| From the compiler | It would have to prove that no key depends on an earlier result. Not built |
| Begin with a limit of four hops, and raise it for chains | Every workflow of five to eight hops would stop standing. Not built |
| Cut a long journey short now and then | A real chain then goes to a host, and holds it up. Not built |
| **Try a finished request again, knowing less** | It costs two trials for one long journey in up to 1,024, and harms no request |

If a trial that knows nothing names more than eight of the journey's keys, and most of them, later requests are *tried first*. One with more than four cold keys, and no busy one, takes them all at once and runs on its origin's host. Any other travels as before.
If the trial must know the first four objects, as for a list in an entity, travellers stop after four hops and are scouted. Each origin learns from its first such request.

## The gain

Six idle simulated workers, with round trips of 2 ms and an append of 9. These are medians of 100 calls, in ms. The machine's kernel cannot delay packets, so no real cluster was timed.

| | one entity | twenty, stopping after four hops | twenty, as built |
| --- | --- | --- | --- |
| read, keys in the arguments | 17.3 | 28.4 | **18.3** |
| paid, keys in the arguments | 22.2 | 28.7 | **18.3** |
| paid, a list in an entity | 23.1 | 28.7 | **28.9** |

Paying twenty is quicker than paying one, since a traveller that stands waits for its owners' digests.

## What failed

- **Trying every wide request first.** `railway` then ran 19,000 trials a second in place of 1,700, since its requests have a busy key and were predicted before. So a known busy key now means that a request travels.
- **Counting more than four keys as many.** A chain of six nested calls then ran on hosts, which `SchedulerTest` forbids. So a loop over five to eight keys still takes a hop for each.
