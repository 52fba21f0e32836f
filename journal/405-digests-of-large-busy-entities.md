# Digests of large, busy entities

**To repeat it:** make `DigestBudget.admits` return true, serve `journal/prototypes/digest-all` with `bin/baton dev`, and run its `load.py`.

**Problem.** A batch's digest [leaves out](310-digests-of-writes.md) a busy entity of over a megabyte, and smaller ones when the host has no time. A replay that wrote something else there would go unnoticed.
No cause is known but another JDK, and such a batch is never replayed on one.

**What we built.** A host that hashes every entity that a batch writes. That closes the gap, since nothing is left out.
Thirty-two callers each changed one entry of one map, mostly the first few. The two builds ran in turn on four cores of a crowded host, and every reply was checked.

| entries | calls a second, as it is | with every entity hashed | median wait in ms, as it is | hashed |
| --- | --- | --- | --- | --- |
| 10 | 1,117; 1,694; 2,038 | 981; 1,466; 814 | 28; 18; 15 | 32; 21; 38 |
| 10,000 | 1,216; 1,546; 2,270 | 715; 1,272; 696 | 24; 19; 13 | 39; 23; 43 |
| 150,000 | 1,109; 1,533; 1,900 | 304; 228; 96 | 26; 18; 14 | 94; 113; 305 |

So one such entity is four to twenty times slower, and holds the thread that every other busy object of its host needs. The cost grows with the size and the number of such entities, and a replay pays it again while nobody is served.
We had expected heaps to fill too, since the value before is decoded beside the entity. `stress-7` held, in one run.

**It is not kept.** It would make ordinary traffic collapse, to detect a fault that nobody has seen, and detecting it would only stop the cluster.

| other option | why it was not built |
| --- | --- |
| Hash such an entity only in its first batch after each snapshot | It would pass our test, in which every call differs. One call that differs would still go unseen, and each snapshot would cost a decoding and two more walks |
| Hash whenever the budget allows, and log that with a later batch | The last batches before a crash are never covered |
| Hash on another thread | That needs its own copy, and would have to run each call again to keep it |
| Hash only the objects that the undo journal names | This is the only one whose cost follows the change. But those entries depend on placement and on when a table was last rebuilt, and a harmless difference stops a cluster. It needs a digest in each object, kept by the compiler's barriers |

[Digests from the undo log](476-digests-from-the-undo-log.md) have since closed most of the gap, without a digest in each object.
