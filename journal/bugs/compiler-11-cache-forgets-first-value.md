# compiler-11: a cache that was filled through a copy forgot its first value

**How it showed.** `if (locked == null) locked = price;` first ran on a getter's copy. After the price rose, it gave the new price, where plain Java gives the old.

**Cause.** `RecomputeCaches` skipped the write on any frozen object. That is right only if computing the value again gives the same, and a borrowed object may change.

**Fix.** `StaleCaches` finds the caches, a library's too, whose inputs may be changed without clearing them. For those, the write to a borrowed object goes ahead:
the owner stores the value, and on a copy the request aborts. Views, caches that are cleared, and caches of what never changes work as before.

The first version followed only the user's own fields, and took any clearing for enough. Now:

- The inputs are all that the computation reads, also in a stored lambda, and in the `toString`, `hashCode` or `compareTo` that the JDK calls for it.
- `FieldChanges` takes whatever a collection or a library's object holds or hands out for a part of it, and fields that may refer to one object share their changes.
- A change is harmless only if every path through it clears the cache (`CacheClearing`), in its own method or in all of its callers.
  A `throw` is a way out too, since a caller may catch it. Only a boolean result, or a test of the result itself, excuses a path that does not clear.
- If the input is a field of the cache's own class, it is that very object's cache that must be cleared.
- So is a call between the change and the clearing, if it declares or makes an exception whose very class a handler above it names (`Catches`). The program expects that one.
- Any other exception between the change and the clearing is seen when it happens. The transaction counts the gaps, from a change to its clearing, that it has entered and not left (`CacheGaps`),
  and aborts instead of committing if there is one. A handler may still clear, and an exception that nothing catches is still the reply.
- Assigning a field of a new object that has not been passed or stored yet is no change.

**A bug of the fix.** At first a cache counted as stale if anything between a change and the clearing *might* throw beneath some handler. So `lines.add(line); lines.sort(null); total = null;`
made every read of a copy abort, if any workflow had a `catch` around it. Of 27 ordinary setters that 0.2.0 answered rightly, 20 aborted. Now none does.

**Its second bug.** The count also aborted requests that left no cache stale: a loop that checks each line and then adds it, and fails at the first; a method that clears first and shares a private method with one that clears afterwards;
and a handler that rethrows only after too many errors. Now a stretch counts only once its call has made a change, and the count is put back in the other two cases.
It also missed a callee's own `throw` after its change, which gave a wrong answer. That was then counted, unless it followed a call whose result is used, or a second change that looked like an undoing.

**Its third bug.** Both of those excuses were guesses, and putting the count back also forgot the gaps of other caches and other objects. Four programs showed wrong answers, and nine variants of them did too.
The count is now never put back. Each call of a method that should clear keeps its own gap in a local variable: a change enters it, and only that cache's clearing leaves it.
A callee that does not clear counts its changes, and its caller enters the gap if that count has moved, whether the callee returned or threw. `InputChanges` excuses only what is certain:

- A call that says it changed nothing: `add` or `remove` returned false, `putIfAbsent` found a value, `poll` found none, or a map did not have the key to remove or replace.
- An exact undoing of the last change, before a `throw`: a field gets its old value back, or what was added to it is subtracted, or the element that was just added is removed.

A call that clears counts only once it has returned, unless clearing is the first thing that it does. One that changes element after element, such as `replaceAll`, counts even if it throws.

**Its fourth bug.** To see whether a map had the key, the added code called `containsKey`, and the application could tell: its own map counted the call, and `Map.of` threw another exception than `remove` does.
Now only a plain map with no comparator is asked, and only for a key that is a value or a record. Any other is taken to have changed. A method that clears by a flag, as in `changed |= tags.add(tag)`, aborted if it caught an exception on the way, though it then cleared.
Now a caught exception only takes away the excuse for a return that does not clear. Two older gaps are closed as well: a `poll` that takes a null out of a linked list,
and a change to what a lambda returns where it is written, as in `toCollection(() -> lines)` or `map(order -> order.lines).forEach(...)`.

The abort stays where a change was made and its method did not clear, even if the cache is cleared later or no copy was ever read, which 0.2.0 answered rightly. It also stays if the change is in a lambda that fails before making it, or is undone in another way than those (`put` and then `remove`, `push` and then `pop`),
if `removeIf` or `addAll` fails before it has changed anything, if a helper calls something, clears and then throws, and if it is a caller's `finally` that clears for a method which would have done so itself.
A read leaves no trace in the original, so its owner cannot tell a cache that was never filled from one that a copy filled. Without the abort the second gives a wrong answer, which is worse.
A record of the objects that the request has cleared would not do either: an object in a frame loses its identity when the frame travels, so the outcome would depend on placement.

**What was tried.** Applying that rule to Guava as it stands found `ImmutableMap.entrySet` stale, through calls that cannot happen. So a library's cached collection that is made from another of its collections is taken for a view.
Counting reads at run time does not work either, since sorted maps and arrays have no read barrier.

**Still open.** It is not a proof. If the input is a field of another class, as an order's total has its lines, it cannot tell which objects hold the one that is changed, so clearing any one's cache passes.
We tried the simple rule, that a clearing counts only if it is known to be the changed object's. The known issue's test then passed. But so ordinary a total as that of `values/caches-of-parts`,
whose lines nobody shares, aborted whenever it was first read through a getter, and 0.2.0 answers it rightly. Only the heap says whether a part has a second holder, and a copy does not show that.

It also misses a cache that is filled through a copy between the clearing and the change, a library's snapshot of one of its own collections, and two fields that only a library's code makes refer to one object. The exact cure is to fill the original's cache too, which would make a getter's caller a writer.

Three more give a wrong answer in a test. For each we tried the simple rule, which made it abort, but made correct code abort too:

| what is missed | the rule that was tried | what it broke |
| --- | --- | --- |
| A method clears after only some results of the change, and picks wrongly. | No return is excused in a gap. | `if (map.put(key, value) == null) keys = null;` could never replace a value. |
| A library's method fails halfway through one change, as a heap's `poll` does if its comparator throws. | Any call that throws has made its change. | Catching the exception of `lines.set` with a bad index aborted. |
| The input is changed through what a stored lambda returns. | Such a call may return what any lambda does. | Filling a new list from a stored factory made an unrelated cache abort. |

**Test.** `values/caches`, `values/caches-of-parts`, `values/caches-cleared-after-a-result`, `values/caches-of-what-a-lambda-supplies`, `values/caches-of-what-changes-elsewhere`, `values/caches-that-are-not-always-cleared`, `values/caches-cleared-after-what-may-throw`, `values/caches-that-an-exception-leaves-right`, `values/caches-that-an-exception-leaves-stale` and `values/caches-of-what-is-shared` in the construct suite, and `LibrariesTest`, which also shows what is open.

**Cost.** Such a request aborts even if the input would never have changed afterwards. One that catches an unforeseen exception between a change and the clearing aborts even if no copy was ever read. An application with Guava takes about a second longer to compile.
