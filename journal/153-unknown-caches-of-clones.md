# The unknown cache of a clone, and three smaller wrong answers

**To repeat it:** `UnknownCachesTest`, `ClonedCachesTest`, `ArgumentRulesTest`, `CatalogueTest` and `bin/baton differ values/caches-of-clones values/entries-at`.

## The problem

An object that is frozen for good stores no cached value, so its clone began with an empty cache. Java's clone has the source's value if anything ever asked for it. With a price of 1 in a constant and 5 in its clone,
Java gave 2 for the sum of both cached prices, and Baton gave 6. [Page 152](152-attempts-on-values-and-text.md) found no abort that spared correct programs.

## Options

Only the last was built. The others were rejected on paper.

| option | result |
| --- | --- |
| Record that the source was asked | It gives Java's answer. But a constant is on every worker, so its first read would have to write to all of them. |
| Fill the source's cache as it is cloned | It is wrong whenever Java had not asked. |
| Keep a digest of the source's fields, and abort a read after any change | It refuses a clone that gets a new note and is then asked for its total. |
| Keep a digest of the source's result | Every clone runs the method, which may throw, use entities or clone again, even if the cache is cleared on the next line. |
| Refer to the source itself | A stored clone ties its constant down at each deploy, and two caches that are cleared in turn keep a chain of all earlier versions. |
| **Keep a shallow snapshot, and run the method on both at the first read** | **Chosen.** |

## The rule

The source never changes, so Java's clone has one of two things: nothing, or the source's result. If the clone computes the same, both cases agree. If the source's method throws or aborts, caches nothing, or caches what cannot be frozen,
the source never cached anything. In every other case Baton cannot know, and aborts. `CloneSources` has the rule, and `TrackCloneSources` adds its field. That is an ordinary stored field, so encoding, moves, undo and replay need nothing new.
A class pays only if it has a cache and it or a subclass is `Cloneable`. Others get the same code as before.

## Wrong guesses

- **Equal results settle it.** A list may be one object in Java, shared by the source and all its clones, or a view may show either object. So the result is frozen, with whatever new objects it reaches, and the read aborts if it reaches an entity's changeable state.
- **The clone can take the source's frozen result.** Then two clones would have one value, and `==` would be true where Java's is false if nobody had asked. Each clone's value has the source's name with 20 bits changed,
  and `==` aborts between names of one class that differ only there. Two unrelated names do so once in 2^43 comparisons, and two clones' values get one name once in 2^20.
- **Only a fill needs the check.** The clone's method may return early or throw where Java's finds the source's value, so those ends check too.
- **The trial may abort the request.** A method that counts its calls in a field aborts on the snapshot, as it does on the source, and works on the clone. Such an abort is withdrawn, unless the trial has used an entity.
- **Every clone of a frozen object is in doubt.** Not the one that the filling method itself returns, since the cache is empty while that runs.

## What is left

These abort although Java's answer may be plain: a change to a list that an unknown cache gave, a read in a changed clone whose method uses an entity on the source too, and a read of a view of a stored clone's own list.
Clearing the cache in `clone()` avoids all of them. A clone that 0.2 stored has no snapshot, so its cache counts as empty. So does one whose cache a deploy renames.
By reading, two more can differ from Java. A method that gives the source's result, but writes other fields only on the clone, does those writes where Java might skip them.
And `==` on two clones' cached values answers true instead of aborting, once in 2^20. [Page 162](162-attempts-on-clones.md) ends all of these but the clone of 0.2.

## The smaller ones

- **`-0.0`.** Numbers went through `BigDecimal`, which has no negative zero. Logging the double's own bits would make the retry of a call of 0.2 a conflict, and taking those bits for zero in the fingerprint would change that of `-1e-400`, which 0.2 did log so.
  So it is logged as the decimal text `-0.0`, which 0.2 never wrote, and the fingerprint takes that for zero. A flag in the first byte spares other calls the search.
- **`1.0` and `1.00` in a sorted map or set.** A 400 would also refuse the retry of a call that 0.2 had committed. So the bytes stay as they were, and making the argument aborts. An outdated jar merges as before.
- **The ends of a reversed map.** In the JDK only `reversed().sequencedEntrySet()` copies them, and `sequencedEntrySet().reversed()` does not. The view remembers which it is. A stored view of the first kind has a null before its map, so it needs no new tag.
- **`Testkit.plain`** now passes each call and answer through the worker's encoder, and discards the bytes. It still makes the objects itself, so the differential tests keep two independent readers.
