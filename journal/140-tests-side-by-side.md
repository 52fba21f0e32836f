# The tests, side by side

**To repeat it:** `time .ci/run` in a fresh clone, on 32 cores.

CI took 2,047 s, since Maven tested twenty modules in turn and each in one JVM. [An earlier attempt](74-time-of-the-tests.md) found nothing to gain on two cores. On 32, most cores were idle.

| option | result |
| --- | --- |
| Surefire's forks, with `mvn -T` | Not run. Maven starts a module's tests only after the tests of all that it depends on, so the chain of steps, engine, server, cli and benchmarks stays a queue. The slowest classes of cli and log-node alone take 245 and 325 s |
| one `mvn -pl` for each module, at once | Not run. They need the siblings installed in the user's repository, or else compile into the same folders at once |
| **JUnit's console launcher, with a pool of JVMs** | **548 s** with the build, while other builds kept the host at a load of 30 to 46 |

`bin/run_tests.py` gives each tagged class a JVM, and the rest of a module one. It splits by class name and never filters by tag, so a missing or misspelt tag costs time but drops no test.
The longest classes, `LostDiskTest` and `LogNodeTest`, take 325 s each, and are the floor. Each lane has 2,000 ports of its own. Network namespaces would isolate better, but need root, and three classes need Maven's network.
Tests in memory run under `nice`, so that they cannot make a real process miss a deadline.

## What went wrong

- **Error Prone checks only what javac compiles.** After `bin/baton` had built the classes, the lint found them up to date, and passed a file that a fresh build refused. `bin/test` now removes the classes first.
- **`StorableStateTest` overflowed its stack now and then.** It encodes a chain of 1,000 entries on JUnit's thread, where a worker has 256 MB. The first fix moved every run of `OneWorker` to another thread.
  That made `LateChargesTest`, which counts its own thread's allocation, measure nothing; only its three cases that are expected to fail noticed. Now the whole test method moves, and only in that class.
