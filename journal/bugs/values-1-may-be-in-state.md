# values-1, values-3, values-3b, values-3c, values-5: a guess was taken for a fact

**How it showed.** A report that filled an array of rows from getters froze every cart for good (values-1). A list that was passed, changed and then stored
kept stale copies (values-3) or a reference to a `Deletable` (values-3b), and its bytes were not counted, so a replay differed (values-3c). A read that
grouped into an array aborted on a cluster (values-5).

**Cause.** `MarkWord.IN_STATE` was also given to whatever was put in any array, and to whatever thawed after a borrow. For the barriers that is a safe guess.
But the pin, the walk of added values, the move and the guard of reads all believed it.

**Fix.** Each transaction lists the marks that it has guessed, in `UncertainMarks`, for as long as it has frames on the worker. After that only a state can reach
those objects, so the marks that matter are true, and nothing stored changes. The walk goes into a guessed object when it is really added. A move and the
guard of reads search the state. `Pins` pins only what an entity holds at the commit: where the barriers cannot be sure, the transaction goes back and searches.

Whether a mark is a guess depends on where the entities live, so it may decide only whether to search. That is why changing an original whose copy is stored
now aborts at the end of the request, after the search, and not at the change.

**Test.** `values/temporary-arrays` and `values/passed-then-stored` in the construct suite, which `DifferentialTest` runs. Each program of `differ --sharing` now also checks, after each
request, that an entity can change what no other holds. All three fail on the runtime of 0.2.0.

**Cost.** One walk of an entity that may have stored a copy, before the commit, and a hop to each worker that has one. It replaces a walk at every call
once a copy was in an array. One walk of the sender for each call that would move a guessed object. Neither was timed.
