# Digests of writes

```sh
mvn -pl verification/conformance -am test -Dtest=WriteDigestTest
bin/baton simulate schedule --seeds 2000
```

**Problem.** A replay compared only replies, so it could store other values unnoticed ([guards-4](bugs/guards-4-a-replay-changed-stored-values.md)).
But a difference in a digest stops the cluster, so a digest of writes must depend on nothing but their values. And it must not cost a call on a busy entity that entity's size.

| option | result |
| --- | --- |
| Hash the undo journal's entries | Not built. Whether a temporary object has entries depends on placement, and a busy visit saves objects whole |
| Hash each value at the write barriers | Not built. Constructors have no barriers, caches are filled once for each copy, and decoding may run code. Every harmless difference there would stop a cluster |
| Hash the stored bytes that are written anyway | Not built, though it is the cheapest. The bytes show history: [an old layout may stay](290-an-entity-that-is-changed-back.md), and a map keeps an earlier build's hashes until it is searched |
| **Hash a canonical form of each written entity, before and after** | Chosen |

The canonical form is written from the decoded entity, without the hashes of keys and the names of frozen objects. The value before is decoded for this, unless its hash is still known.
A batch adds the hash after, less the hash before. Those terms cancel, so a write that changes nothing adds zero, and a replay may cut a batch into slices anywhere.

A host hashes a resident once for each batch, and its encoder hashes the luggage. A request that stands is hashed by the owners when they keep its writes, which costs its batch one more round trip.
To hash at the end of each visit would spare that, but an entity is then in the middle of a transaction, and may hold outdated copies that cannot be read.

**Large, busy entities.** A token bucket lets a host hash 32 MB a second, with a megabyte at once. Entities of up to a kilobyte, those with timers or effects, and a resident's first use are free.
The log names what is left out, since only the first run knows what it had time for. Such a batch is replayed only on the JDK that ran it.

**What it costs the main job.** It was timed with the other fixes up to 4dfdaf54, and not alone: in turn with 85bf2f17, on a quiet host of 32 cores, by the first command of [the page on performance](../docs/performance.md). Every audit passed.

| | sold a second | CPU a sale, in µs |
| --- | --- | --- |
| 0.3.0 | 352,012; 378,072; 387,730 | 63.6; 59.0; 58.1 |
| with the fixes | 362,951; 332,388; 372,230 | 63.5; 66.0; 63.7 |

The medians are 4% fewer sales and 8% more CPU, and the ranges overlap. The encoders' share doubled, from 2.5 to about 5 µs, and the hosts' rose by about 2.
