# compiler-9, hostile-3: state that could not be encoded was committed

**How it showed.** An entity grew a chain by `history = Map.entry(n, history)`. Link 1,000 was acknowledged, and then every worker died at each start.
So did one whose `Arrays.setAll` put an iterator in a stored array, threw, and was caught.

**Cause.** Entities are encoded after the reply, so the check of each added value must prove that they can be. It had two gaps. It counted a value's depth
from zero, while the encoder counted from the entity. And the barrier after a JDK call that fills an array did not run if the call threw.

**Fix.** `ValueWriter` counts only the immutable holders that hold each other directly. That number does not depend on where the value is, or is later moved to,
so the check and the encoder agree. `ArrayBarriers` runs its barriers after an exception too.
A third gap was the JDK's own `addSuppressed` when a stream closes, which could change a stored exception. An `onClose` handler that throws now aborts the request.

A failure to encode still stops the worker. When an entity is encoded depends on the cache, so no outcome may depend on it, and storing anything else would lose what was acknowledged.

**Test.** `StorableStateTest`.

**Cost.** The second half is in the compiler, so it takes a deploy.
