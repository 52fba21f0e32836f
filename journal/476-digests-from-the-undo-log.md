# Digests from the undo log

[0.4.1 went back on this](590-one-digest-and-a-way-on.md), so these commands need 0.4.0.

```sh
mvn -pl verification/conformance -am test -Dtest='ContentHashTest,WriteDigestTest'
bin/baton simulate schedule --seeds 500
```

## The problem

A batch's digest hashed [a canonical form](310-digests-of-writes.md) of each entity that it wrote, before and after. In a profile of two workers at 40,000 checkouts a second, that took 9.2 of the 21.6 µs that a host spent on a request.
Of those, 6.8 were the walk of a section: a sale changes four of its 500 seats, and each of the other order IDs was a cache miss. A cold event has about one sale in a batch, so nothing shared that walk.
The same cost is why [large, busy entities were left out](405-digests-of-large-busy-entities.md).

## The options

A harmless difference in a digest stops a cluster at its next failover. So the digest must be a function of the values, whoever ran the call and whatever was cached there.

| option | result |
| --- | --- |
| Prefetch the strings, and keep the format | Not built alone. It leaves about a third of the walk, and covers nothing more |
| Hash each write at its barrier | Not built. It costs least, but caches are filled once for each copy, and an array does not know whether it is state |
| Hash the entries of the undo log | Not built. Whether a temporary object has entries depends on placement |
| Sum a hash of each object, wherever it is | Not built. Two equal counters under different keys could be mixed up unnoticed, which checks less |
| Give each object the hash of its path, in a field or a table | Not built. It covers mutable elements too, but costs memory for every object, and sharing and removal need a walk |
| **A sum of terms, one for each plain value in a field or a container** | Chosen |

The hash is still a function of the state, and a walk can always compute it. The undo log only finds its *change* sooner: the first entry for a place has the old value, and the entity has the new one.
At any entry that it does not understand, it gives up, and the entity is walked as before. So hosts and replays follow the log, owners walk their travellers' small entities, and the simulator's replay walks everything. All must agree.

- A *plain* value has no identity anywhere in it. That is decided by writing its canonical form, so it is as stable as that form.
- A *container* is an array, list, map or set that a field holds directly. Any other reference to it is hashed as a back-reference.
- A list's terms go by index. A map's go by key, and a term for each two neighbours fixes its order.
- A slot keeps the stored form that it began with, and the sum of the changes since. That form is hashed only if a walk ever needs the value before.

Batches of cluster version 16 keep the old hash, and each batch says which it has.

## The result

These are from one profile of each build, on five crowded cores, in µs a request.

| | before | after |
| --- | --- | --- |
| digests of residents | 6.8 | 0.8, with the luggage that has changed |
| digests on the encoder | 2.3 | 1.4, which is the new order |
| hosts and encoders in all, three runs | 20.9; 23.8; 23.1 | 16.1; 18.0; 16.3 |

**Where all requests are for one event, the host's thread pays more than before.** One walk of a section served 125 sales there, and the encoder hashed the buyer and the wallet. Now each of five entities costs the host about 0.1 µs.

## What is left

- A write to a mutable element, such as an object in a map, still takes a walk. So does one to a deque, one that shifts a list's elements, and one to a container inside a container. A large, busy entity is left out after such a write, until it is next encoded.
- Queues would need a polynomial hash, whose shift needs the present sum. That could be cached in the list, but a stale cache would stop a cluster. Pairs of neighbours do not fix the order of a list with equal elements.
- A new entity is walked twice, once for its hash and once for its stored form. The two differ in how they share strings.
