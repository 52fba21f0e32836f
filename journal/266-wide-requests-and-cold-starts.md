# Admitting less at once: wide requests, and cold starts

```sh
mvn -pl tools/cli -am test -Dtest=SmallHeapTest
```

## Wide requests

[Four kinds of wide traffic](237-second-attempts-on-the-async-scheduler.md#one-post-ended-a-worker) were up to eleven times slower than under rounds. Hundreds of such requests set out at once, and the first eight filled every room.
The rest were stopped, tried, struck, and run one by one at a slow host: 755 of 1,000 in one case.

We could have made that way cheaper, or let travellers wait for room at the owners, where they could deadlock. Instead they wait at their origin, where they hold nothing (`WorkflowRoom`).

Each is one post of 1,000 calls to a cold `baton dev` with a heap of 384 MB, in seconds, on four shared cores.

| each call | rounds, twice | before | room is freed when a request has run | when its position is settled |
| --- | --- | --- | --- | --- |
| replies with 400 KB | 0.3, 0.4 | 1.8 | 1.2, 1.0 | 0.8 |
| reads the same 200 entities of 7 KB | 0.2, 0.2 | 1.8 | 1.4, 1.4 | 1.5 |
| looks for 3,000 absent keys | 1.4, 1.3 | 16.0 | 4.7, 4.8 | 3.3 |
| creates 2,000 entities | 3.9, 3.7 | 9.1 | 5.4, 5.8 | 6.2 |

Nearly all of the last two now stand. **All four are still slower than under rounds,** which on one worker keep no stamps and lend nothing. In the second, scouts spend half of the time decoding stand-ins for busy objects. One shared placeholder for those gave 1.1 s in place of 1.3, which was not worth a rule.

## A cold cluster that is short of processors

[The promise check](222-checking-both-schedulers.md) found such a cluster silent for up to 10 s. It was running 600 requests a second all the while. But each of five origins kept at least 512 open, and let 320 more in each second.
So a single call took over 4 s, and its client gave up after 2.

The window now starts at 32, and may stay there. An assured turn takes 4, and more only as far as requests have ended. These are the plan `cold` with seed 7203, one run each, with all eight nodes and the clients on four shared cores.

| | no client answered for | a long request waited |
| --- | --- | --- |
| allowed | 5 s | 30 s |
| before | 8.7 s | 49 s |
| after | 0.8 s | **46 s** |

So P11 holds there, and **P13 does not.** Nothing starves: a plain sale waited as long, since 28,800 calls are sent at once and take turns. Of the 258 s of CPU in that run, the JIT compilers took 117, and the engines and hosts 34.
