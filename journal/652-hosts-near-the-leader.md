# Hosts near the leader

## The problem

With 127 hosts, a batch had 17 requests, and each host could seal one every 12.7 ms. It then went to the leader and back through relays, and there again for its commit. That was 6 ms at the host and 16 for positions, and 10,000 batches a second for the leader.

## The options

| | |
| --- | --- |
| Ask for positions while the luggage is on its way | Not built. It saves one leg, and leaves the small batches |
| A setting for the number of hosts | No default suits both a light application and a heavy one |
| The leader's row and column | Not built. The column passes on the word of each commit, which a hot host would delay |
| **The leader's row while it has room, and otherwise all** | Chosen. With hubs it is one worker of each row |

The leader's row sends along its columns first, so it relays nothing, and both directions use the same links. The routes, `UseHosts` and `HostsLoaded` need cluster version 18.
`Parting` moves the busy objects, as it did for a crowded host. A host's load is the share of its thread's time, or of its memory, so loading a population spreads within a second.

## The gain

Two runs in a row on the same 128 machines, of builds that differed only in when they change hosts. The second stayed on all hosts. Each is its quiet first part, in ms.

| | the median | at the host | positions | travel | the commit | batches a second |
| --- | --- | --- | --- | --- | --- | --- |
| 11 near hosts | 59 | 1.7 | 7.5 | 21.8 | 16.2 | 5,000 |
| all hosts | 83 | 5.6 | 11.4 | 26.6 | 27.0 | 9,900 |

A log node was noisy in the second. Another pair gave 68 and 76.

## When to change, and our wrong guesses

A near host's thread is 40% busy at 10,000 requests a second, 46% at 20,000, and 59% at 64,000, since its batches grow. The same work on all hosts takes up to three times as long. So the load of one arrangement says little of the other, and each rule but the last failed on real machines:

| rule | what happened |
| --- | --- |
| Go back when the load has halved, or the rate has fallen by a third; spread at 65% of the near hosts' time, summed over all hosts | The objects take 1.5 s to move. Meanwhile the far hosts' load still counted, so each return was undone after half a second |
| Judge a return by the near hosts alone | New events raised their load to 68% for half a second. The work spread, and nothing fell afterwards, so it stayed |
| Spread at 75% for a second | At the peak, one near host lost 45% of its time. The mean was 40%, its requests waited 1 s, and the cluster sold 175,000 |
| Also spread while any host has a backlog | A try failed in the warm-up, while the code was cold, and there was no other |
| **Try again after 3 s, and three times as long after each try that overloaded them** | The last run stayed near for its minute, spread at the peak, and is the only one of this rule |

A load that is under 40% of what the near hosts hold does not wait for that backoff. That came after the last run, when `NearHostsTest` failed without it.

## What it costs

- A cluster whose steady load is too much for its near hosts, but under twice what they hold, tries them three times in its first minute, and in the end every four minutes. Each try moves the busy objects twice. With 25 to 80 workers the main job may be such a load. **We did not time that.**
- A heavy load begins on few hosts. Requests with no busy object spread after 1 s, and the others up to 1.5 s later.
- A slow near host delays a fifteenth of the main job's requests, and keeps them until it has a backlog.
- It is one more heuristic. `BacklogPrice` went, but its rule lives on in `Prices`.
