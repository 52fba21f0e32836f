# Placement that callers cannot steer

## The problem

Request IDs are keys, and a key's partition came from its `hashCode`. So any caller could fill one worker, whatever the application did. [An earlier attempt](399-a-keyed-placement.md) stopped at the number of readers that would need the secret: blocks and the store's records left the partition out, and worked it out again.

## Who needs the secret

| option | verdict |
| --- | --- |
| Give it to every reader | A store is opened before the log is read, and backups, exports and the feed decode chunks too. Each decode would also hash every name again: on the standby, in compaction, in each scan and at each start |
| **Store the partition wherever the unkeyed hash would not give it** | Two bytes for each name in a block, and for each small record in a store. Only a look-up by name needs the secret, and it takes that from the snapshot that it reads |

The encoders need no flag: they compare a change's partition with the unkeyed hash, as they always did. So a cluster that was founded by 0.3.1 writes exactly what it wrote before, at any version.

The nodes of the index of timers are named so that they land in a chosen partition. Finding such names under a secret takes 36,000 hashes, in each generation. Callers cannot choose those keys, so they keep the unkeyed hash.

## Who refuses

- A snapshot names its partitioner in a field of version 17, and a backup holds snapshots. So 0.3.1 refuses both.
- A store's own record names it too. A worker whose log has another stops, and changes nothing.
- 0.3.1 opens its store before it reads the log, and might compact records that it has misread. So a template that stores partitions begins with a number that no template has, at which that release stops.

## The cost, and the rule of stems

The hash is SipHash-2-4, eight characters at a time. A study had gained 8% of the median and 12% of the bytes in simulation by hashing `b7.1` as `b7`, so that a buyer and its wallets share an owner. [That is a patch](prototypes/stem-placement.patch).
Ten workers ran the main job on 32 cores, once each. Other tenants took 3, 9 and 3% of the host at 213,000 a second, and 10, 0 and 1% at the peak.

| | at 213,000: hot and cold p50, ms | µs a sale | of which engines | bytes between workers | the peak |
| --- | --- | --- | --- | --- | --- |
| unkeyed | 42 and 33 | 88.5 | 26.0 | 897 | 234,000 |
| keyed | 74 and 54 | 88.1 | 24.7 | 874 | 273,000 |
| keyed, with stems | 46 and 37 | 89.7 | 26.3 | 880 | 289,000 |

The medians and the peaks follow the noise. The processor's time and the bytes show no cost of the secret, and no gain from stems, probably since each owner now sends its object straight to the host.
Stems would also put `stock-0` to `stock-9`, which a user has split to spread the load, on one worker. So they were dropped.

## Other tables

| table | with keys of one `hashCode` |
| --- | --- |
| the overlay, an owner's homes, the store's index, a run's slots | They have seeded hashes of their own |
| maps by `StateKey` or by `String` | The keys are comparable, so a bucket becomes a tree |
| the index of timers | Its pages split by name within one rank |
| shared reads, watches, and the search for dropped values | **They had a `ByteBuffer` for their key,** which `HashMap` cannot order, so a look-up was linear. They now have a comparable one |
| counts of heat, and hints of busy keys | Such keys share a count, so they may all seem busy, as one hot key would. That is left |
