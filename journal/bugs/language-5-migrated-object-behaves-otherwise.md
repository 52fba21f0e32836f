# A migrated object behaved otherwise until it was encoded again

**Found by** an independent test of the language: `language-5`, and of the same kind `language-3` and `language-1`.

**How it showed.** After a deploy made a record a class, `cart.remove(cart.dearest())` was false until something wrote to the cart.
An owner encodes between requests and a replay does not, so after one kill the replay differed, and every worker stopped.

**Causes.** Decoding an old layout left an object in a state that no encoding keeps. The test below found the last two to differ in this way as well.

| script | what decoding did | what it does now |
| --- | --- | --- |
| `language-5` | marked an object only if its *stored* layout had an identity | marks it by the class as it is now |
| `language-3` | left unfrozen what it put into a frozen object, so a change reached one entity's copy alone | freezes initial values, and records that have gained an identity, under names derived from their owner's |
| `language-1` | called a key's new `hashCode`, at the cost of whichever request decoded it | marks the table stale, so that its first search hashes the keys |

**Tests.** `EncodingBetweenRequestsTest` deploys each of six forms of a class over each other. It runs random requests with no encoding between them, with one after each, and with some,
and compares replies, turns, allocation and stored bytes. Five of the 36 deploys fail without the first fix, and twelve failed before the other two. `-Dbaton.seeds=N` runs more.

**Cost.** Two tests of a field for each decoded object; not measured. The fixes apply to jars from 0.3.1 on, so that a log of 0.3.0 replays as it ran.
Code that 0.3.0 compiled keeps these faults until it is deployed again.
