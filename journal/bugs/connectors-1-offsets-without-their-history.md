# A Kafka offset was stored without its history

**Found by** an independent test of the connectors, `connectors-1` to `-4`, `-13`, `-15` and `-18`, and an independent test of the clients and connectors, `edges-5`.

**How it showed.** After an unclean election, ten acknowledged records at reused offsets never ran. A topic that was made anew was read from the old offset, and its records then ran twice. A new name never began on a quiet partition. Records that a new partition had dropped went unnoticed. The command also ended where the manual says that it waits.

**Cause.** Only the offset and the topic's ID were stored, and the ID was compared every ten seconds. A start took another path than a running lane. An idle lane repeated one request ID, so it got the old name's reply for ever.

**Fix.** One rule: a record runs only from a place, which is an offset with its leader epoch, in a topic whose ID was confirmed after the fetch.

- `Records` stores the epoch, and compares it as it does the offset. Each seek gives it to Kafka, which checks it.
- Any answer that names another place ends the lane, and `TopicFeeder.goOnFrom` begins the next, at a start too.
- A name begins its first partition last, so that partition says whether the name has begun the topic. Offsets that 0.4.0 stored need no migration.
- A lost end stops the command until `--skip-lost`. Going back unasked was rejected, since the manual offers the offset as a unique key.

The sheet's read for the offset is not possible, since a consumer's workflow is not read-only. Instead one idle lane in turn asks under a new ID.
A first version trusted `position()` to check the epoch. It does not if the partition's leader was unknown at the seek, which the test showed for a partition that had grown back to exactly the stored offset.

**Test.** `ConsumeTest`: the cases on reused offsets, a paused command, a new name, a later partition and a broker that is down. The budget of memory has only its script.

**Cost.** One description of the topic for each fetch that brings records, not yet timed. An idle command stores one reply every ten seconds. Code of compiler version 3 stores no epoch, until it is deployed again.
