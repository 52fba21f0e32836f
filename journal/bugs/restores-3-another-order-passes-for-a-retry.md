# restores-3: a collection in another order passed for a retry

**Found by** an independent test of the client's fixes, `restores-3`.

**How it showed.** `pay` declares two `Collection`s. After `pay([ann, bob], [1, 900])`, the call `pay([ann, bob], [900, 1])` under the same ID got the first reply. 0.3.0 gives 409.

**Cause.** [The order of a declared `Collection` was no part of a call's identity](edges-1-what-the-first-fixes-broke.md), since the caller may have passed a set. JSON has one form for both.

**Fix.** The caller says which arrays are sets, in an entry's `"unordered"`. Workers of 0.3.0 skip members that they do not know. Only those arrays are logged as sets, under compiler version 2.
A retry may come from a client that says less or more, so after a conflict the worker also tries the call with no array marked, and with all. Thus the first call decides whether an order counts.
The testkit's server, which compared texts, now uses the same identity.

**Options that failed.**

- Counting every order: a true retry with a `Set.of` from another JVM gets 409, whose advice is a new ID, and so runs twice.
- Sorting sets in the client unpaired a map's views.

**What is left.** A map's `values()` is not marked if the call has another collection of its size, since the two may be paired. A retry of `pay(map.keySet(), map.values())` from another JVM can so get a 409 for a `Map.of`, as in 0.3.0. So can a set from a client of 0.3.0.

**Tests.** `RetriesTest`, `ClientValuesTest`.

**Cost.** A request that has such a collection keeps its body until it is answered, and a conflict of it takes a look-up and three more submissions. The logged call has a new flag, under compiler version 2.
