# Tests as strict as under rounds

**To repeat it:** `bin/test conformance`, and `AsyncPlantedBugsTest` and `FaultCampaignTest` with `-Dbaton.long=true`, on the async scheduler.

## The problem

A second reader [listed tests](121-the-async-scheduler.md#what-is-left) that asked less of the async scheduler than of rounds, or did not run on it. Deleting rounds would have deleted those promises unnoticed.
And one planted bug took 500 s to catch, which doubled the time of CI.

## What the stricter tests found

| test | found | now |
| --- | --- | --- |
| Ten long requests on one object read the clock | Four at a time got the same time, since a slow host sealed all that it had taken on. The last held its position, and so snapshots, through four runs | A slow host seals one only when its turn comes, unless it is overdue |
| A long request waits for its thread when its generation ends | By reading: it still ran, and up to three more after it | A lane begins no turn once it is closed |
| 50 identical reads on four workers | By reading: they ran 50 times, although the manual promises four | `SharedReads` joins those that a shard takes in one turn |
| `FaultCampaignTest`'s rare paths | It asked only for each counter's name, which every worker reports even at zero | Each must be above zero, and 16 must have met a crash. No crash of 2,000 seeds met a strike for a later stamp, so a fault now follows the first |
| What counts as meeting a crash | An event counted from the start of its generation, even if a snapshot had held it since | It counts from the last committed snapshot |

The other new bounds passed at once: the bytes of held replies while the log stalls, the bytes that are lent to a busy object's host, the writes of heavy requests, and the slices within a replayed batch.

Longer campaigns then failed twice.

- In seed 3205198 of `--sizes`, a replay cut a snapshot while a lane's last, empty turn was pending. A member now ends a stretch only after that turn.
- Seed 3201257 of `--indexes` left three requests unanswered, under rounds too. The test was wrong: they needed 17,932 bytes of a budget of 16,384, and got the 503 that the manual promises. In that campaign alone, an operator now doubles that budget after such a refusal. Every other seed runs as before.

`EvictionTest` later showed that a leader 20 ms away was not dismissed. Under light traffic a member now speaks to too few peers to measure its latency, so the median was unknown. Members now always ping three peers, as they did in a replay. Doing so only while positions advance still left whole seconds unmeasured.

Three bounds had to be translated, because the unit is gone.

- A chain of a thousand calls had under 10 attempts, each of up to 135 rounds. It now has at most 18 strikes of any kind, and needs 12 or 13. It must end in the time of 9 × 135 messages. A second reader found our first bound, of 27 and no time, too weak. Counting the objects fetched would not do, since up to 3,900 come in a dozen trips.
- Of a thousand six-hop chains, over 4,000 replies had to cross the network, evenly. Only 2,869 do now, since a chain that meets another ends on a host. The test counts those five replies at that host, and 2,500 must still cross.
- Twenty heavy requests with 100 keys of 1 KB each sent under 1 MB before the first had ended. Here they send 1.3 MB, since a key travels both ways, and each call to its host. The test now bounds the keys that are lent, which come to 0.5 MB. We first took the difference for a missing bound, but hosts fetch 404 keys whether there are 20 requests or 800.

## The slow planted bug

Without reservations, a request starves only if later ones keep stamping the keys that it makes from the time. Each attempt pins more keys, so a storm grew slower the longer it ran. All times are from a host with a load of over 100.

| storm | seeds that starve | |
| --- | --- | --- |
| The general one, 8,000 overtakers | not counted | 500 s |
| One slow request among writers of those keys | 1 of 20 | The writers struck each other, and left gaps |
| Among readers, with random tuning | 7 of 20 | Sound code was overtaken over 2,048 times in 1 seed of 200, so the bound had to stay at 8,000 |
| **Among readers, with the default tuning, but overdue at once** | within three seeds, from three starts | Sound code stayed under 1,024 in 200 seeds, so the bound is 1,500. Under 20 s, about half of it to start the JVM and compile |

We first guessed that the slow request barred the others, and shortened its reach. That changed nothing.

The bug "Luggage is taken to have earlier stamps" was caught by luck: at seeds 84 to 463 of the general storm, and by one build not at all. It now has a storm in which every struck request reserves a position at once.
