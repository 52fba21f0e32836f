# A deploy may change any hash code that has not escaped

    mvn -pl tools/compiler -am test -Dtest='KeyChangesTest,StoredValuesTest'

## The problem

The review guessed which stored fields might hold a library's hash table, from their types and from the names of packages. Each fix closed one more case
([the list](bugs/deploy-indirect-orders.md)). It still accepted a new hash code for the keys of a Bloom filter, and a plain `HashMap` lost a key that cached its hash code in a field.
It also refused harmless edits as soon as any field had the type `Object`.

## The options

| | result |
| --- | --- |
| Guess better | A stored number does not show what it was computed from, so no reading of types finds a Bloom filter. |
| Refuse a new hash code for every stored class | It forbids a new component in any record, and still misses the filter, whose keys are never stored. |
| Try stored tables under the new code | It finds Guava's tables, but neither the filter nor the cached hash code: the stored key still finds itself. |
| Record who asks for a hash code | It sees all of these, for one test of a field in each `hashCode`. |

## The choice

Each compiled `hashCode` notes its class unless one of Baton's own tables is asking, since those are rehashed after a deploy (`HashEscapes`). One that may write its result into a field, or returns a field that a
constructor computed, always notes its class and those of its parts. Each class has an entry in the type dictionary, so a note is one more stored kind. The log therefore needed no new field, and a hash code that first escapes during a
review repeats that review, as a new kind does.

Whether two versions give the same hash codes cannot be decided, so we compare their code. `CodeGraph` has a digest of each method as javac wrote it. Direct calls are matched by their place, so a helper may be renamed. Virtual calls
are matched for each old class, so a new subclass changes nothing. Statics and the fields of enums are compared by value. Code that is different and means the same is refused, and `--drop Class.hashCode` lets it pass.

With about 15 kinds of Guava's collections in use, the graph is 117 KB of a jar of 1.1 MB. We did not measure the cost of the note in a benchmark.

## What failed

- We first let any call that gives an object to the JDK depend on every class that the object's type allows, in a library's code too. There that type is `Object`, so a collection's hash code changed with any `toString` in the application.
  Now the application's call into the library carries that dependency, since only it knows the types.
- A lambda or an anonymous class that was gone counted as changed. Then giving up one use of Guava changed the hash code of `SingletonImmutableList`.
- A first sketch noted only the class that caches its hash code. A new component in one of its parts would have lost the key too.

## What is left

Data from 0.2 has no notes, so each class of that time counts until a deploy names it. A hash code that is computed elsewhere and passed to a constructor looks like any other number, and is the application's to migrate.
