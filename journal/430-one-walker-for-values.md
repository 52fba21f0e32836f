# One walker for the Java client's values

    mvn -pl verification/conformance -am test -Dtest=DrawnValuesTest -Dsurefire.failIfNoSpecifiedTests=false -Dbaton.values.seeds=1-3

## The problem

Of 47 calls that were written to provoke the Java client of 0.3.1, 31 differed from plain Java in silence. One line in two arguments became two lines, and a bill of 50 was stored as 150.
A `TreeMap` was stored unsorted, and `Plan.FREE` arrived as a copy. Each side guessed what the other had meant, in six classes of the client and two of the worker, and each fix had added a guess.

## The rule

`ValueWalker` takes a value apart, on both sides. The sender writes what JSON does not show as a `Description`. The receiver rebuilds the value, walks it again beside what was sent, and refuses the first difference.

| question | options | choice, and why |
| --- | --- | --- |
| Where the walker lives | a module; the API's jar | The API's jar. Programs put just that jar and the client's on a class path, and must keep working |
| The form on the wire | notes by JSON pointer; the whole value again; a table of rows | Rows. They need no declared types at the sender, reach the keys of maps, and are shared: 10,000 like objects take one row and a count |
| How to compare | a digest of the whole value; part by part | Part by part. A digest would refuse every client whose class has a field fewer, which is any rolling deploy |
| Who decides a class | the description; the declared type | The declared type. A description chooses only among what fits, so it cannot name a class for a worker to make |
| The storage codecs on the wire | | No. They set private fields, and need compiled classes |
| A reply of an older jar | read it by the old details; refuse what is not plain | Refuse. Keeping the old reader would have kept its wrong answers. Clients are upgraded last in any case |
| An older worker | let it ignore the description; make it refuse | It refuses only if ignoring would change the value. `"exact": "described"` is malformed to it |
| A retry's identity | with the description; without | Without, since curl sends none. Two calls that differ only in their descriptions count as one |
| Sets where a `Collection` is declared | pair them with arrays of their size; always unordered | Always unordered, as a declared `Set` is. The pairing gave a false 409 from another JVM. Taking every `Collection` for unordered would end the last false 409 too, but changes the logged bytes of lists, and misses true conflicts |

A plain value pays nothing on the wire. The result's writer notices as it goes whether JSON and the declared type say all, with one test of class for a value record or an immutable list. That cost was not timed.

## What a reply may depend on

Replies are digested, so a description must not depend on where entities live. The worker's walker asks only what the application could ask.
Identity goes by the frozen mark, and value records, views and read-only collections have none. Hash tables count as linked. Constants are named once, while the jar loads, since reading a collection may be metered.
The property test compares the descriptions of three placements.

## Wrong guesses

- That a cache can be dropped. A transient field with a lazy getter and a setter has a cache's shape. The compiler now marks it, and it is compared or refused.
- That a constructor's defensive copy is a difference. A value record that copies its list comes twice, since a worker cannot tell that it is one record, while its list comes once. Later uses of a part therefore get the copy, but never from a private field of an argument: that copy is a check too.
- That this would be shorter. The estimate was 500 lines for the walker, against 672 deleted. It took 1,750, the product grew by 1,800 lines in all, and the worker's old details and `ExactObjects` must stay while jars and clients of 0.3 do.

## What it costs users

A record whose constructor makes a read-only list from a hash set is unreadable if the two sides' tables differ in order. 0.3.1 gave it in another order. Reflection cannot set a record's field, so there is no way to make it exact.
