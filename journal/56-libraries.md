# Compiling an application with its libraries

**To repeat it:** `mvn -pl conformance -am test -Dtest=LibrariesTest` for the libraries in the build. [The results](results/libraries/README.md) cover the rest, which ran through `bin/baton differ --app CLASSES --requests FILE`.

**The problem.** An outside check of 58 small applications that use common libraries found that 20 compiled, none of them with a real use of a library. An unused commons-lang3 gave
220 errors, and with Guava on the class path the compiler had not finished after 15 minutes. It resolved each call to every subclass, made every enum and every override a root, and
checked a dependency as it checks the user's code.

Each case is compared with its plain run by `bin/baton differ --app CLASSES --requests FILE`. `LibrariesTest` keeps the essentials in the build.

| after | cases that agree, of 58 |
| --- | --- |
| the version before | 20 |
| rapid type analysis, aborts in dependencies, initialisers, caches, locks, atomics, `Date` and loggers, written together | 49 |
| a fix to the modifiers of pruned nested classes, and `Mac` | 53 |
| a static `DecimalFormat`, and `MessageFormat` | 55 |

The other three get one error each at the user's line: `Collator`, `SimpleDateFormat` and a getter that returns a stream. `Collator` compiled and agreed, and we took it out again, because as a
comparator it runs beneath a sort where nothing charges for it. A small application with Guava, Jackson and Spring on the class path compiles in 2.0 to 2.2 s, on a busy machine.
One that calls `new ObjectMapper()` takes 8 to 10 s to get its one error.

## The choices

**Only what is instantiated.** `Reach` is rapid type analysis, and reads a dependency's class only when something names it. `Pruner` then drops the rest. This is unsound for stored objects that
this version never makes. So the user's classes that fit a stored field are followed too, with aborts in place of errors, and a dependency's class without instances becomes abstract, which a deploy sees as gone.

**Initialisers run on each worker, compiled.** We considered running them once in the compiler and storing the heap, as ahead-of-time compilers do. That needs a stored form for the JDK's own objects, and lets the
compiling machine leak in. Instead `Loading` answers the few questions that they ask from the class path alone. We planned to guess from string constants which resources and classes they would want.
But initialisers take no input, so the compiler's trial run sees exactly that, and the compiler starts again with what it saw. The same loop finds the classes that cannot be initialised.

**Caches in frozen objects.** Guava's `ImmutableMap.entrySet()` fills a field on first use, and a constant is frozen. Letting the write through would make a request's counted work depend on which worker had filled
the cache. Skipping the write gives null where the method reads the field again. So the method is recognised by its shape, and on a frozen object returns without storing. Its result is frozen under a
name derived from the owner's, so `==` holds and a change aborts. It also aborts if it used an entity or the request. We first took any private field of a dependency with that shape. A getter that makes an empty list on
first use has the shape too, and would have vanished from JSON, so the field must be transient, or a hash or text.

**Plain classes for the concurrent ones.** Stand-ins in `steps` each need a tag, a codec and undo by hand, and the tags were used up. Atomics, locks, concurrent collections and loggers are instead ordinary Java in
`compiler.library`, copied into the application and compiled with it. `Date` stays the JDK's, since `String.format` must recognise it. Its setters were already refused, so it is a value.

**A child that its owner changes.** A shown collection could already be taken back by its owner, which outdates the copies. Plain objects now can too. Only fields that are assigned after construction get a read barrier,
so the usual `item.estimate(task.id())` works, and reading `task.hours` afterwards aborts, with a warning where the compiler sees it. Arrays and `BitSet` still abort at the change.

**Log lines** travel in the transaction's messages, and cost a message nothing unless there are any. They end up on its outcome, and the worker that holds the outcome which counts writes them once the batch is durable. A replay never collects them. With 30,000 contended requests on three workers, every one had its lines exactly once.
With a worker killed, one paused and one wiped, 29,982 had, none twice, and each line agreed with its reply. The level is fixed at INFO, because `isDebugEnabled` changes the counted work, which replay must repeat.

## Libraries that it was not made for

We then wrote 32 more cases, on Guava, commons-lang3, -text, -codec, -collections4, -math3 and -validator, Vavr, Eclipse Collections, PCollections, fastutil, ThreeTen-Extra, Gson's tree, Joda-Time, Moneta, Jackson and Kotlin.
18 agreed at first, and 27 after that work. None gave a wrong reply. The five left were Guava's `Stopwatch` (a clock) and `Hashing.sha256()` (a static `MessageDigest`), Joda-Time and Moneta (static caches, system properties) and Jackson's mapper (reflection).

One of them found a wrong answer that needs no library. javac gives a public class a synthetic bridge to each method of a superclass that is not public, and we took every synthetic `hashCode` for our own
placeholder. Such a key was filed by identity, so `contains` was false for an equal one (`values/inherited-through-a-bridge`).

We also compiled 150 random public methods of each of 17 jars, four times over, without running them. Four of the 68 failed, for two causes: an abort among a constructor's arguments, and a nested class whose outer
class cannot be loaded. The slowest, in Jackson, took 35 s.

Going back a version with Vavr was refused: its empty list had been stored under the name of another constant that happened to hold it, and that one was pruned. A class's own singletons are now named first.

## Two domain models

Each ran on three workers with its real dependencies, as a Maven project, and an outside checker replayed every reply on the plain classes. There were no faults. The aggregates were left as they were, inside entities that we wrote,
with the workflows, in one new file.

| model | dependencies | lines edited | requests | checks |
| --- | --- | --- | --- | --- |
| citerus/dddsample-core at d8b8962, its `domain` package, 2,570 lines | commons-lang3, Jakarta Persistence | 1, a clock | 3,413 | 8 of 8 |
| ddd-by-examples/library at 98d7004, its models of patrons and books | Vavr 0.9.2, Lombok | 27 in 4 files, all clocks and `randomUUID` | 3,132 | 8 of 8 |

The second was expanded by Lombok's `delombok` first, because the checker runs no annotation processor. Before, the first had 241 errors inside its jars, and the second could not be ported without dropping Vavr.

## More libraries

A third set has 65 cases in the style of business code, on about 30 libraries ([raw output](results/libraries/README.md)). 29 agreed, and two crashed the compiler. Now 43 agree. None gave a wrong reply at any point.

| cause | met in | what was done |
| --- | --- | --- |
| An exception overrides `fillInStackTrace`, which ran for the blank that a copy is read into | jsoup (a crash) | A blank skips it. An override with an effect would have had it once for each copy |
| `InheritableThreadLocal` no longer extended our `ThreadLocal` | Log4j (a crash) | A substitute |
| A lazy value in a static | Kotlin's `by lazy`, `Suppliers.memoize` | It is evaluated at load, as below |
| Buffers, streams and readers in memory | Guava's hashes, org.json, commons-csv | Allowed and priced. A `ByteBuffer`'s writes pass the array barrier |
| A constant holds a `MessageDigest` to clone | `Hashing.sha256()` | Allowed if it is unused. Feeding a frozen one aborts |
| A constant is built from one that is seeded by the clock | Guava's Murmur3 | It is left unset too, so only reading it aborts |
| `new Random()`, in case it is needed | iban4j | The first draw aborts instead |
| A static flag that is set and never read | commons-validator | The write is dropped |
| Synchronized views, atomic arrays, `ParsePosition` | commons-lang3, commons-validator | Plain classes, or allowed |
| Other logging APIs | Log4j, Commons Logging | Bound as SLF4J is |

**Lazy constants.** Recomputing on each use, as for caches, would repeat work that is lazy because it is dear. So a worker calls the getter once while it loads, with everything frozen but that object. The result stays only
if the call used no request or entity, holds nothing that cannot be frozen, and a second call changes nothing and gives the same object. Otherwise the object is put back, and a request aborts as before.
We first took any class with one getter that assigns its fields. That would have shown an empty list, in JSON, where a plain run has null. So the class must hold a supplier, has no JSON form, and its other readers abort.

**Classes that initialise each other** were accepted in a dependency, in a fixed order, so `A.X = B.Y + 1; B.Y = A.X + 1` could differ from a plain run. Refusing every cycle would refuse Guava. The compiler
now loads the jar again with each way into a cycle first, and refuses the class if the statics come out differently. None of the 155 cases lost anything by it.

**What still fails,** and why it stays so:

- Joda-Time's dates, Moneta and libphonenumber fill static caches during requests, or from several initialisers. Such a cache cannot be told from a static counter, which HPPC really has. Giving each request a fresh
  copy would run them all, and give the counter's user a wrong answer. We did not build that, nor a way for the user to vouch for a library.
- Jackson's and Gson's mappers, `reflectionEquals`, ThreeTen-Backport and Scala's lists use reflection. Protocol Buffers reads the environment, and jsoup and ICU4J use soft references. Caffeine wants a thread pool, and Guava's cache a concurrent queue.
- Jackson's parser and commons-math3's default generator seed themselves from the clock. commons-io keeps a buffer in a `ThreadLocal`. Guava's `BloomFilter` and graphs hold what cannot be stored. `PrintWriter` and Lombok's lazy getter on a constant are refused.

A call that cannot end without a class that cannot be initialised is now one error at the user's line. Joda-Time used to compile, and abort in every request. Of the 22 cases that fail, 11 are refused in the user's code. The other 11 compile and abort
with `baton.Unsupported`. Where the cause is a forbidden instruction there is a warning at the user's line. Where it is a value that cannot be stored, a change to a constant or a `ThreadLocal`, no warning names it.

The 58 cases and both domain models were run again afterwards, with the same results. The small application compiles in 2.4 to 2.6 s, and the one with an `ObjectMapper` takes 8.5 to 11.7 s to get its error.

## Not done

An `unlock` without a `lock` does not throw. The cost of the new read barrier was not measured apart.
