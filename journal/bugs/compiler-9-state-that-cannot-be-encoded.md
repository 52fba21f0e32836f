# compiler-9, hostile-3: state that could not be encoded was committed

**How it showed.** An entity grew a chain by `history = Map.entry(n, history)`. Link 1,000 was acknowledged, and then every worker died at each start.
So did one whose `Arrays.setAll` put an iterator in a stored array, threw, and was caught.

**Cause.** Entities are encoded after the reply, so the check of each added value must prove that they can be. It had two gaps. It counted a value's depth
from zero, while the encoder counted from the entity. And the barrier after a JDK call that fills an array did not run if the call threw.

**Fix.** `ValueWriter` counts only the immutable holders that hold each other directly. That number does not depend on where the value is, or is later moved to,
so the check and the encoder agree. `ArrayBarriers` runs its barriers after an exception too.
A third gap was the JDK's own `addSuppressed` when a stream closes, which could change a stored exception. An `onClose` handler that throws now aborts the request.

The other way in was decoding: a state could hold the stand-in for a class that a deploy had removed, and no addition checked that. A state in an earlier layout is encoded once as it is decoded.
If that fails, it now counts as [unreadable](compiler-10-state-that-cannot-be-decoded.md), so its requests abort alike everywhere, and its bytes are kept.

We know of no further way. If there is one, it still stops the worker, now with the entity's name, and we see no safe alternative. The failure is found after the reply, at a time that depends on the cache,
and later requests may have been answered from that state. Storing anything else would lose those, and a replay would find the failure at another position and differ.
Only encoding each entity after each transaction would find it in time, which would cost a busy entity its whole size for every request.
A second search for a way in found none. It tried exceptions whose constructor or `getMessage` loops, throws or reads the request, encoded by a runner with no turns left.

**Test.** `StorableStateTest`, and `StoredValuesTest.anEntityThatCouldNotBeStoredAgainFailsItsOwnRequests`. `UnreadableStateTest.knownIssueAFailureToEncodeOneEntityStopsItsWorker` plants such a failure.

**Cost.** The second half is in the compiler, so it takes a deploy.
