# Chains of cold objects

```sh
bin/baton mix provenance:300000 raffle-long:50000 --workers 8
mvn -pl verification/conformance -am test -Dtest=AsyncAnswersTest
```

## The problem

On a quiet host the async scheduler answered 17,000 a second of `provenance` and under 3,000 of `raffle-long`, where rounds answered 32,000 and 11,700. The counters showed four causes.

1. A trace of 35 links takes 85 ms under load, and its batch waited 30. So 1% of requests stood.
2. Its workflow then lost its position, and so took each record as luggage. That stopped the next trace of the same lot at its first link.
3. A host found one link with each strike, which cost a position and a run from the start: 2.3 strikes for each request.
4. Each such run of a draw fetched 1,000 tickets that its stand-ins had guessed wrongly.

## The choices

| question | options | choice, and why |
| --- | --- | --- |
| A traveller meets a lent object | It stops. It waits. Or it goes on with the owner's last value | It *guesses*, since links seldom change. A traveller that waited could deadlock, because its luggage cannot be recalled |
| How far may it go? | One limit. Or one for each workflow | `JourneyLength` raises the limit where trials found the rest one key at a time, and lowers it where one trial found all |
| How long does its batch wait? | A longer deadline for all. Or batches of their own | Their own, so that no short request waits. Their writes are kept only when the batch closes, or a hot host that saw one would wait too |
| A host meets a chain | Run again without a position. Send the continuation to the owners. Or let it wait at the host | `Chases` waits, on private copies. The first is quadratic. The second saves a hop for each link only where no frame is parked, and a draw's is |

We built only what we chose.

## Each change

The machine was overloaded, so these are from a throwaway model: the real actors of eight workers on one thread, each step charged its CPU time on a simulated core, with links of 150 µs. Each is one run.

| `provenance:200000`, flat out | answers a second | µs each | kB sent for each | stood | strikes at hosts for each |
| --- | --- | --- | --- | --- | --- |
| before | 25,900 | 332 | 9 | 1% | 2.30 |
| guessing, limits, long batches and chases | 32,200 | 202 | **40** | 62% | 0.10 |
| luggage sent ahead to the origin (`Deposits`) | 33,400 | 170 | 10 | 59% | 0.13 |

| | before | after |
| --- | --- | --- |
| `raffle-long:200000`, answers in the first 8 s | 62,291 | 159,839; and 199,664 once a barred chase dropped its pins |
| `loops` with 50 clients, a second | 480 | 800, since a traveller stops after 16 hops and not 64 |
| `chains`, a second | 82,600 | 96,000 |

On real workers those 16 hops were still half of the wait of `loops`, so the least limit is now 4.

## Our wrong guesses

- **"A long workflow should keep its position even if it often has to guess."** That holds for readers. In `chains`, which writes at every hop, 84% were then struck on the way, and a shard took 48 µs for each in place of 30.
- **"Guessing is always cheaper than stopping."** Where nearly all objects are at one host, a traveller toured their stale values for nothing, and the promise check's traffic took 2.1 s in place of 1.3.
  One without a position now stops at an object that a host has.
  Later, hosts came to keep whole lots of `provenance`, and travellers toured those too. So one that is already guessing stops there as well, and its scout makes no further trial.
  That took 99 µs for each request in place of 153, but answered 48,300 a second in place of 53,200. With three times the lots and CPU at twice the cost, it answered 24,200 in place of 22,800.
- **"Only long journeys miss the deadline."** On starved cores half of `raffle`'s stamps did, and were then run twice. A deadline is now at least three times its workflow's usual journey. We did not measure that alone.

## What is left

A chain that begins at a hot object costs a round trip for each link, and not a hop. A chase looks through all its pins at each link, which is quadratic, and matters from some thousand links.
