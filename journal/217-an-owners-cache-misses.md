# An owner's cache misses

## The problem

On ten workers, the engine thread took 47 of a sale's 98 µs. The prototype's network and owner take 6.3. A profile showed no slow algorithm.
The samples sat on the first touch of some object: a `Home` when its loan came back, again when it was forgotten, a slot of `Heat`, a key that was hashed once more.
A home waits tens of milliseconds between its uses, and a lone miss takes 280 to 400 ns on this machine. One among many takes about 15.

## How it was measured

`bin/baton actors --shards 6 --hosts 2 --runs 9 --requests 200000 --scale 0.02 --window 16000 --seed 1`, with async-profiler on runs 5 to 8, which were not audited.
It had four cores of a machine whose load was 60 to 230. One build's total varied by up to a fifth, so the parts that a change leaves alone serve as its control.
Figures are µs of the shards' CPU for a checkout. They include about 2.3 for the benchmark's own store, and no links.

## One hash, and each step for a whole group

A key is now encoded and hashed once, for the table and the store alike, and a message is handed its home. `OwnerInbox` touches the buckets, the heat and the returning homes of a group before any is used.
`HomeTable` removes a home without hashing or moving another. Idle homes wait to be forgotten in lists, which are touched together.
These were built and measured as one change, and the profile tells them apart. Three runs of each, in turn:

| | before | after |
| --- | --- | --- |
| forgetting homes | 2.60, 2.56, 2.66 | 0.73, 0.59, 0.70 |
| lending and taking back | 2.44, 2.49, 2.47 | 0.97, 0.95, 0.92 |
| visits, without the application's steps | 0.93, 0.86, 0.86 | 0.68, 0.63, 0.68 |
| preparing a group | 1.66, 1.65, 1.62 | 2.04, 2.07, 2.14 |
| the origin, as the control | 10.1, 9.6, 10.3 | 10.1, 9.6, 10.3 |
| **the shards in all** | **24.3, 23.4, 24.7** | **21.1, 20.1, 21.5** |

## Groups that span senders

With more workers an envelope has fewer messages, and a group was at most one envelope. It is now 32 keys from any senders. With ten shards, ten hosts and a window of 3,000,
preparing took 3.08 and 2.74 before, and 2.09 in the one run after. The control was 8% to 18% quicker in that run, so the gain is about 0.5.

## What gained too little

| idea | what it showed |
| --- | --- |
| touching the origin's open requests in groups | 4.0 became 1.8, and the touching took 1.8. A waiting request is about twenty cache lines, so [it now keeps less](218-straight-to-the-host.md). |
| `-XX:AllocatePrefetchDistance=512` | 17.0 against 15.0 in one run, with the control slower by as much: nothing |
| fewer copies of a packet (not built) | It is copied eight times, which I had guessed to cost 1.5. The largest copies showed as about 0.2 each. |
| a quicker codec (not built) | Decoding every message takes 0.6 to 0.9. |
| reading frames without reflection (not built) | It would save at most 5 of the 40 to 55 µs that a frame costs its two ends. |

## What is left

Owners, visits and decoding now take 6.4 to 7.5, of which the application's steps are 1.4, and their profile is flat. The links come on top, and their cost goes by frames.
Most of it is system calls and wake-ups, so only fewer frames lower it. At 14 frames for 100 requests, three workers spent about 8 µs a sale on them.
