# compiler-5: a lambda in a static `Collector` could use mutable statics

**How it showed.** A static collector shuffled with a static `Random`. It compiled, gave other draws after a restart, and its replay differed.

**Cause.** Every method of `java.util.stream` and `Optional` was taken to run its lambdas at once, so their bodies counted as the initialiser's code. Collectors and gatherers keep theirs, and so does `Optional.of`.

**Fix.** Such a lambda counts as a request's code, unless its collector goes straight into `collect` or `gather`. Besides, each use of a mutable static in a method that
only initialisers are thought to reach now aborts if a request does reach it.

**Test.** `checks/KeptLambdas.java`, in `ChecksTest`.
