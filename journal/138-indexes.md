# 138: indexes

```sh
bin/baton differ --indexes --programs 200
bin/baton simulate faults --indexes --seeds 2000
benchmarks/indexes/run.py entries pages
```

## The problem

Tried as a new user would, "my orders" took two hand-made index classes. Each was one entity, so it was limited to 16 MB, was encoded whole after every change, and gave no pages.

## What an index is

| option | |
| --- | --- |
| `@Index` on a field | Plain Java cannot see an assignment, so the uncompiled classes could not judge uniqueness. Each assignment would hide a remote call. |
| A `NavigableMap` | It invites `size()` and unbounded loops. |
| An ordered store in the engine | The scheduler would need conflicts between ranges. |
| **A small API over a B+ tree of hidden entities** | Chosen. The engine, its recovery and its backups need no change. |

`Index` itself is copied from the API and compiled with the application, and only the store beneath it is replaced. So limits, cursors and the encoding of keys are written once.
The price is that `differ` cannot see a fault in that encoding. `IndexTest` compares it with a list that was sorted by hand.

## Code that stops using an index

A deploy refuses the loss of a stored entity class, and a rollback would have lost the nodes'.

| option | |
| --- | --- |
| Refuse it | The first deploy with an index could never be undone. |
| Let the class be absent | Nothing could decode the nodes meanwhile. A purge would miss dropped fields in them, and a search of the state would excuse a class that they hold. |
| Have the command compile again, with the class | A jar from Maven goes straight to the cluster. |
| **Every jar has the class** | Chosen. Without an index it has only its fields, and it is numbered last. |

A node declares its values as objects. Taken as it stands, that would have kept every class of a dropped field for ever, and made every deploy look irreversible.
So the review passes over the node's fields, and takes the type of each static `Index<V>` as a field's. It does not know which index has entries, so it may refuse a new type for an empty one.
An index whose name is made at run time has only the classes of its values reviewed.

Kestrel's checkout compiles to the same instructions with and without `Orders` and `WaitingRoom`, but for the numbers of its steps.

## Speed

Two workers, three log nodes and the load shared four AMD EPYC cores of a host that was busy with other work. Each figure is one run, so differences of a tenth mean little.

| | first version | without the extra hops |
| --- | --- | --- |
| entries a second, over 100,000 groups | 65,726 | 73,522 |
| continuations sent for each entry | 2.72 | 1.08 |
| a page of 50 among ten million, median | 7.6 ms | 6.0 ms |
| the same, p99 | 25 ms | 15 ms |
| a page of an empty group, which is one look-up, median | not measured | 5.5 ms |
| filling the ten million, 1,000 to a request | 41 s | 39 s |

The wrong guess was that `Entity.get(...).put(...)` is one hop. The compiler never fuses the look-up of a `Deletable`, so each level took three: there, back and there again.
A node now names its child without looking it up. The frame of `Index.add` also parked, because it held the index, and now holds only strings. The two were measured only together:
the first bears on pages and large groups, and the second on every `add`.

What is left of a page's time is that of any read, which waits for a batch. The four levels add 0.5 ms, so a link from a leaf to its neighbour was not built.

The fill sends 10,000 requests of 1,000 rising keys at once to an empty tree. In the first version the 46th waited for about 30 s, while later ones ran. That was not traced.
Nothing here was measured on a whole host.
