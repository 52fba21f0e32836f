# The first call's terms

## The problem

Clients say more or less about one call. The Java client marks sets and describes objects, and curl does neither. One hash cannot be equal for both and also [tell apart calls that only the Java client can tell apart](bugs/retries-what-json-does-not-show.md).
Each of the last three releases moved that line, and traded a false 409 for a missed one.

## The rule

A later call is a retry if it has the first call's values, and contradicts nothing that the first call said. The record keeps what was said, as `RetryTerms`: a bit for each array that was a set, and a keyed hash of each of the client's digests.

| question | options | choice, and why |
| --- | --- | --- |
| Which arrays were sets | more guesses; a second hash of the call as it was spelt; a bit for each | Bits. Guesses double with each array, and the second hash fails a retry in another order. Arrays within a set are numbered by a hash that ignores order |
| Who digests a description | the worker; the client | The client. The text depends on the order of sets and on caches, and a plain call has none, so a worker could not tell a plain Java call from curl's |
| One digest or two | | Two. A retry may have lists where the first call had a map's views, and then says nothing of pairs |
| A set in place of a list | a difference; none | None, where a `Collection` is declared, since the first call decides that |
| Which views are of one map | every array of one size, as in 0.3.1; the view's private field; one nest of classes and one size | The last. The first refused true retries with an unrelated list. The second needs `Unsafe`, which warns from Java 24 on |
| The guesses | delete them; keep them for older jars | Keep them. Records that those jars have stored have no bits, and their retries must still match |

Only the chosen options were built.

## What cannot be decided

`zip([ann, bob], values)` with `[1, 900]` and then `[900, 1]` is two calls if the list is a copy of that map's keys. It is one call from two JVMs if the list is unrelated. The client has the same objects in hand in both cases.
It takes that for a retry, since a false 409 invites a new ID and a second payment, and needs no mistake by the caller.
Keys and values of two maps of one class and size look just like those of one map. They are paired, since the same call with one map is far more common.
