# A stored lock gets its ID as it is decoded

**To repeat it:** `mvn -pl tools/compiler -am test -Dtest=LockHoldsTest`.

## The problem

A transaction counts its holds by a lock's ID. The locks that 0.2.0 stored, and those in a field that a deploy adds, had none. [They went by a borrowed mark](bugs/record-3-locks.md), which a subclass with fields loses when it changes.
So those were counted together, and a request could lock one and unlock another.

## Options

| option | result |
| --- | --- |
| Refuse such subclasses | It strands what is stored. |
| An ID on first use | That is a write, which a getter's copy and a read cannot make. |
| An ID from the entity and the lock's place | Not built. A lock that moves to another entity would share its ID with the next one in that place. |
| **An ID from the entity, its stored bytes and the place** | **Chosen.** Every worker decodes the same bytes, and they change when a lock leaves. |

The entity keeps its old bytes until a request changes it, as after any migration. The halves of a stored read-write lock get one ID. If only the halves were stored, nothing says that they are a pair,
so trying such a write lock under such a read lock still aborts.

Decoding tests one flag for each object, and only a state with a lock that lacks an ID is hashed. The time was not measured.
