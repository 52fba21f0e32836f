# Upper-case IDs still do not expire

```sh
sudo verification/known-issues/run.py upper-case-id
```

With expiry on, the reply to a UUIDv7 in upper case is kept for good. The ID still takes effect once, and `datedIdsOnly` refuses it. Three ways to date it were read through, and none was built.

| option | cost |
| --- | --- |
| date either case from cluster version 17 | It drops stored replies that the manual promised to keep. Stores date a record by its key alone, also in their count of lasting bytes, so each would need the version. |
| date only IDs that are later than the raise of the version | It keeps those replies, but that time must reach every batch, snapshot, store and backup. |
| mark the record when it is written, and drop only marked ones | It keeps them too, and stores need no version. But it changes the record in the scheduler's three places that write one and in replay, and the count of lasting bytes. |

The third looks best. An unmarked record would answer whatever its date, and a marked or absent one would expire by its date. It changes the rule that an ID takes effect once, so the simulations must first draw such IDs across a raise of the version.
