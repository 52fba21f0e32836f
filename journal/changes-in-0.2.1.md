# Every change in 0.2.1

This is the full list, as it was written at the release. [The changelog](../CHANGELOG.md#021) has the upgrade steps, and [another page](results/cost-of-0.2.1.md) what the fixes cost.

## Log nodes

- A replica that is shorter than a peer's never leads its stream, so an empty, old or damaged disk no longer erases the others. A node that is
  behind starts its broker after its controller, and no longer beside it. This holds once all log nodes run 0.2.1; their status has new fields at its end.
- While one of three log nodes is down, either of the others can restart. If the missing one is silent (cut off, frozen or without power), that holds at once for a graceful stop, and after a minute for a crash.
  In return, a node that was silent for over a minute counts towards a majority again only once both others have noticed its return, which takes up to a second.
  If one of them fails before that, [the log waits for it](bugs/log-13-restart-while-another-is-down.md#the-trade), where 0.2.0 served. A graceful stop beside a missing node takes a few seconds longer.
- Two lost log disks: `--trust-disk` on the third [brings the log back](../docs/recovery.md#when-two-log-disks-are-lost).
- The log [refuses to serve](../docs/recovery.md#when-the-only-copy-is-damaged) if records that may have been acknowledged are only in a damaged file. For this Kafka notes what is
  committed four times a second, and no longer every five seconds.
- A log node mends a damaged or missing file with a peer's records, so those behind the damage are kept. **Its third port now gives out records,** over mutual TLS with `--peer-cert`, and
  [otherwise only where Kafka's own port is open too](../docs/security.md). It keeps a checksummed note of what is committed in `baton-committed`, synced up to four times a second.
- A log node that finds damage as it starts, or that is behind while a peer still runs 0.2.0, reads all of its files before it goes on.
- A worker whose date is set back by over a second reconnects to the log. Before, it could be left without one until the date had caught up.
- A running log node takes no notice when its clock jumps. A purge no longer depends on any node's clock being right.
- A log node that is told to stop ends within about 20 s, even if the others are down.
- Of four or more log nodes, one can restart while another is down. The controllers then hold an election. An even number of nodes no longer waits for ever after a blackout that left one ahead.
- A starting log node must hear the others in one round of questions, and casts no vote in an epoch that any of them has already begun.
- A node keeps committed records that a leader has it drop, as `damaged-*`. One that starts afresh keeps its replicas.
- A node finds a missing oldest file or `partition.metadata` as it starts, and mends it. While it runs, it also stops for a damaged index, a file that
  is cut short or gone, and damage to its controller's log.
- A new log has a random cluster ID, which begins with the time. A node whose disk holds an earlier log stays out and says so, and if it holds one that was founded or written later, no node starts. One whose `meta.properties` or `quorum-state` the other two contradict starts afresh.
- A node keeps a checksummed copy of `meta.properties`, as `baton-identity`, and restores the file from it. On another node's folder it stays out and says so.
- A leader that its followers cannot reach gives way to one of them after 4 to 9 s. A node that has lost its controller's snapshot starts afresh with its replicas.
- A follower copies nothing that would leave a gap in its replica. Log nodes compact no topic, since they took the gaps in `__consumer_offsets` for damage, and stopped.
- A reader checks the base offsets of Kafka's batches, which no checksum covers, and asks the other replicas if they disagree. It needs two replicas for the last batch of each older file of the control stream. It always uses `group.protocol=classic`.
- With `--peer-cert`, a starting log node believes its peers only over TLS, which those of 0.2.0 do not offer. **Upgrade such log nodes all at once.**
- A log node stops with one sentence when its disk has under 1 MB left, and does not start with under 4 MB.
- The death of the controller no longer stops its successor. `baton log` refuses a folder that another is using.

## Workers and their log

- No acknowledgment or answer rests on a control record that was only read, since [a blackout can drop one](bugs/log-read-but-never-acknowledged.md). A worker that has seen a snapshot which the log then lacks stops, and a feed breaks.
- **A worker whose disk holds state refuses a log that is empty, has gone back, or is another cluster's,** where it used to erase the disk.
  So does one that ran a deploy which the log lacks. To use such a worker for another cluster, delete `store` in its data folder. After `baton restore` from a backup of its own cluster it still empties the store by itself,
  but keeps a copy in `store-set-aside-*` until a purge, and serves the old log again only once `store` is deleted. Each restore adds a copy. A damaged store keeps its last stamp, in `lasting-*` files.
  The store has two more small records for this, and a starting worker reads the log before it asks to join.
- Input goes to five of the topic's partitions, where it went to six. Partition 8 now holds only objections.
- A worker that refuses its log notes its objection there if it is empty or has gone back, and no other starts there until it is started without its `store`. It also refuses the log of an earlier restore than its own:
  a restored cluster's ID now tells the time of the restore.
- `--set resumeOnly=true` keeps a worker from founding a cluster. `cluster up` gives it once its log has served, so to begin anew on emptied folders, add `-- --set resumeOnly=false`.
- `baton restore` takes a backup with any number of batches after its last snapshot, and a log that a worker has claimed but founded no cluster on. Workers wait at a log whose restore is unfinished.
- `baton restore` appends less at a time on a slow link, where it used to time out at every try.
- `baton restore` makes no folder for a `--log` that looks like a mistyped address.
- A worker reads the topic's settings every two seconds, and appends nothing while they could lose a write.
- A running worker stops if the log gives it an offset that it had already used.
- Backups, exports, lists and the feed need answers from all replicas of the log but one (with over three, all but `min.insync.replicas` less one), and fail with a retryable error otherwise. That adds three round trips to each look at the log.
- A worker leaves a log node that has been deposed without knowing it, and reads from another replica what a leader skips or cannot give.
- `baton export` fails if it would lack acknowledged requests, unless you give `--allow-incomplete`.
- `baton backup` refuses a folder whose history the log does not continue. `baton restore` refuses a backup that 0.2.0 has mixed from two, and reads its deltas once more to tell.
- **A restored cluster does not use positions again.** Its new ones begin at the time of the restore in microseconds, and the feed refuses a mark that the restore gave up.
  They never overtake the clock, so such a cluster averages at most a million positions a second, counted from its restore.
- The console's throughput comes from a new counter, `requests_ordered`, since `position` jumps where positions are skipped.
- The feed names its history in a `Baton-Cluster` header, takes it back as `cluster`, and then names each mark's. `baton feed` stops if the cluster is restored or its log put back while it follows,
  or since its `--cluster` was printed. A list's cursor names its history too.
- The log and its backups have a new record, the timeline, of at most about 6 KB with each snapshot. **0.2.0 cannot read a log once 0.2.1 has run a new request on it or restored it,** nor a backup of that.
  Only the restore that leads back from a replay that differs, above, has no timeline and skips no positions.
- A worker erases what an unfinished restore has left in its store, which used to outlive every purge. A purge waits for standbys that are being built.
- A base goes on after a change of generation, where it used to begin again, so frequent failovers no longer keep the log from being trimmed. The control log has a new record for this.
- A command whose output cannot be written exits with 1, also when a pipe is closed early.
- The log of `baton dev` ends with a seal of 12 bytes, so damage to its last record is refused like any other. Each append syncs twice.
  It also notes its end in the file `0-end`, and is refused if it has been cut short. Its records are checked at each read.
- While the log is slow but grows, appends wait up to 5 s instead of being sent again, until they have been prompt for 20 s.

## The scheduler

- A transaction that waits for another worker inside a stored collection's method is no longer disturbed by others (scheduler-1). Concurrent calls
  on such an entity take more batches.
- An entity that is only read after a deploy keeps its stored bytes, wherever the request runs, so a replay no longer stops on it (scheduler-3).
- Under `baton dev`, a long request that aborts is run once more, so that its trace is the one that a replay finds (scheduler-4).
- A request that holds a thread goes into quarantine at once, and a read that fills a heap is blamed too (hostile-2, hostile-5). **A worker ends** when one
  request has held a thread for over 60 s of processor time. A quarantine in the log may have two new kinds of evidence, which 0.2.0 cannot read.
- An overloaded worker refuses calls that would wait over `maxQueueMillis` behind those of other clients, and drops queued calls whose connection has
  closed (recovery-5). So clients get a 503 sooner, and those with a short timeout are served. A post of over 128 calls that is refused for this reason
  is told to retry only after `maxQueueMillis`, or once the queue is empty.
- A batch counts three times over each entity of 64 kB or more that it reads from the store, and each such allocation. So such batches are smaller, and small workers run out of memory less often (recovery-9).
- Long requests hold the clock or a reserved object for one of them at a time, and no longer for a whole queue (scheduler-6, scheduler-7).
- A long wake or answer may choose its keys by `Request.id()` (scheduler-8). Positions may jump ahead for it, and for a long request that sends an effect.
- A wake or an answer whose entities do not fit its worker aborts with `LimitExceeded`, which `baton pending` shows (scheduler-5).
- A request that two kills merely find running is refused for 10 s, and no longer for a minute (hostile-18).
- A worker whose heap is too small for its leader's `allocatedBytes` stops and says so, as it does for its own.
- Under heavy conflict, overdue requests no longer block a hot object for seconds. Instead batches pause for them, for at most half of the time.
- Entities that stay cached, or grow between two snapshots, no longer fill a worker's heap. A request whose entities do not fit `budgetBytes` now aborts even if they were all cached.
- A long request no longer waits for rehearsals that earlier generations had queued.
- Workers that are short of processors no longer shrink their batches to a few requests (K51).
- Under overload, single calls go ahead of posts for a quarter of each batch, and a post that is getting its turns is no longer handed back after 8 s.

## Values and stored state

- An object is frozen for good only if two entities hold it when the request commits (values-1, values-4). What 0.2.0 has frozen stays frozen.
- So an entity can go on changing what a workflow has made and passed to it, what another entity has given up, and its own state that another has returned to it.
  The request that stores such an object may take one more hop, and a walk of the two entities.
- `Testkit.compiled` undoes a read, as a worker does, and with it any cache that the read has filled.
- A list that was passed, changed and then stored is checked like any other, so it may now abort a request, or freeze what it holds (values-3).
- A request that stores a copy and changes its original now aborts as it ends, and not at the change. The message is new.
- An entity that stores a live entry of its own map now aborts even if it has passed that entry before.
- A read may fill a cache, such as the views of a synchronized map (values-6). This needs the application to be compiled again.
- A cache that is not cleared when its inputs change now aborts the request if it is first filled through another entity's copy (compiler-11).
- An entry of a static map may now be stored (values-7).
- A `subList` of an immutable list has a new stored form, which 0.2.0 cannot read (values-2).
- Costs: a request that stores a copy, and also uses an array for it or removes or changes something, searches that entity once before it commits, which may take a hop.
  So does passing on an object that the same request has put in an array, without the hop.

## Replay and recovery

- A replay stays within `budgetBytes`, so fewer workers can replay what many ran. A batch that does not fit is replayed by one worker in slices, which is slower.
  The new counter `replay_slices` shows it, and `replays_over_budget` should stay at zero. With 160 entities of 4 MB in every batch, it took 5 to 31 s.
- The cache of decoded entities takes at most a third of the heap, or a quarter of one under 256 MB. When it is full, it evicts only its excess.
  Its estimate includes the tables and nodes of collections, so an entity of many small maps or sets counts for two to four times as much as one of as many numbers.
- A batch whose input does not fit `budgetBytes` is replayed in parts, for each of which the log is read again.
- A request aborts with `LimitExceeded` once about a gigabyte of state has been searched for the arrays that it passes. Storing other arrays no longer causes such searches (hostile-9).
- An entity that cannot be decoded is an `unreadable` line in the feed, and a 409 when it is inspected. An export fails and names it, unless it is given `--allow-unreadable`.
  One that holds a value whose class a deploy has removed counts as such for its own requests, and no longer stops workers.
- A backup that is taken while a replay has stopped within a batch also has the input since an earlier snapshot, and a restore starts from that.
- A worker that opens its store reads one record of over 1 MB at a time, and not one on each core, which could fill a small heap at every start.
- With `silenceMillis` over 5 s, a connection to a worker that is too busy to read is kept for that long too.
- A failover shares out the partitions whose standby has not finished its copy, so that all survivors fetch them (recovery-4).
- A replay may cut snapshots, even within a batch. 0.2.0 cannot read a log or a backup that ends in such a snapshot.
- Budgets and caches count an entity as at least a quarter of its decoded size, and a batch counts the cached entities that it uses. A request whose entities,
  the largest apart, take more than four times `budgetBytes` when decoded does not fit. By default that is a quarter of the heap.
- A call or a read whose entities do not fit a worker aborts with `baton.LimitExceeded`, where it used to get a 503 for ever. The log keeps that abort in a new form, which 0.2.0 cannot read.
- A worker keeps its connections, and is not dismissed, while it replays a long request.
- Nobody is dismissed for pauses or a held-up thread during a replay that has ended a round within `stuckMillis`. So a worker that really is starved now delays the whole replay, and goes after it.
- The message for a replay that differs names the first batch that does, and [the way out](../docs/recovery.md#a-replay-that-differs).
- A restore ends even on a slow link: after a failed read it fetches one step at a time, and waits up to 30 s for each.
- A base adapts the size of its appends to what the log takes, and its failures no longer end a generation.
- A standby that becomes an owner stops pacing its restore. After a blackout, partitions go to the disks that hold them, and are evened out later.
- A worker's store is emptied and rebuilt if it has a file that does not follow the others.

## The compiler, arguments and the JDK

- The limit of 1,000 on nested `List.of`, `Map.entry` and `Optional` counts only those that hold each other directly, so a value that was accepted can always be stored.
- A request that needs an entity whose state cannot be decoded aborts with `baton.Unsupported`. It used to end the generation, or the worker.
- Stored forms: a relative `URI` with a colon in its first segment, and `UncheckedIOException`, have new ones. The old ones are still read.
  The `Class` of one of the JDK's lambdas, and a `Locale` that would read back as another, can no longer be stored or passed.
  Nor can your own subclass of `UncheckedIOException` or `DateTimeParseException`, which read back as its parent.
- A map in a call's JSON that has one key twice gets a 400. The last used to win.
- Messages no longer depend on identity hashes: those of dates that cannot be parsed, and of duplicate keys in `toMap`, `Set.of` and `Map.of`. Leave 0.2.0 idle
  before you upgrade, since a replay of such a request now gives another text than 0.2.0 did.
- From the next deploy, `namedGroups`, `ZoneId.SHORT_IDS`, `getAvailableChronologies` and `getResolverFields` have a fixed order, and `isProbablePrime` a certainty of 100.
  `DateTimeFormatter.toFormat` and every `getAvailableLocales` are compile errors. [Printing a few of the JDK's objects](../docs/java-corners.md#values-that-cannot-be-passed-or-changed) aborts.
- **Deploy again to close compiler-4:** code that 0.2.0 compiled still lets a client pass by a constructor. From then on an argument of a plain class is made by
  [its constructor, factory and setters](../docs/http.md#json-forms), and private or final fields are never set directly. A class that cannot be made so is error B014, also behind a type variable.
  A request that gives such a field another value aborts, and one that leaves out a primitive parameter of the constructor gets a 400.
  A workflow's own parameter may not be one of Kotlin's value classes if that has checks: put it in a data class.
- From the next deploy, the application's own `assert` statements are checked. `AtomicReference.updateAndGet` works on a `BigDecimal`. A lambda in a static `Collector` is held to B001. An exception from a stream's `onClose` handler aborts.

## Locks, caches and other corners of Java

- From the next deploy, a request aborts if it unlocks a lock that it does not hold, ends with a read lock held, or holds over 1,000 at once. `tryLock` on a write lock is false under its own read lock (record-3).
  A stored lock has a new field of 8 bytes, which that deploy lists.
  That `tryLock` aborts where [the two halves cannot be told to be a pair](bugs/record-3-locks.md), as when 0.2.0 stored both.
- More caches abort a request when they are first filled through a copy: a library's, and one whose input changes under another name or on a path that does not clear it, which may be that of a caught exception (compiler-11).
  So does a request that catches an unforeseen exception which came between a change and the clearing of such a cache, and then would commit.
  Clearing another cache, or another object's, does not make up for it, and nor does a second change, unless it undoes the first exactly.
  A change to what a lambda returns, as with `toCollection(() -> lines)`, counts as a change to that.
- Your own subclass of `AssertionError` is stored like your other exceptions, with its fields. `new IllegalFormatConversionException` is error B010.
- A `get` and `compareAndSet` loop works on a `BigDecimal`, a `BigInteger`, a `UUID` or a `Date`.
- A request may pass and then change objects 2,048 times in any order, where it was 256.
- A stored copy of a map's entry thaws if nobody holds the map, but for [a known issue](../docs/known-issues.md) (values-4).
- An argument may be made by its builder, by fluent setters and withers, and by the adder or getter of a private collection, Lombok's too. A field that is not public is assigned only if a workflow's package
  can see it, and no constructor with checks sets it (compiler-4). Likewise, a setter or a constructor that is not public seldom counts in a package without workflows.
  A fluent setter must leave its field as it was given. A factory in Kotlin's companion object counts, and so does a constructor that hands its parameter to a generic superclass.
  **So some arguments that 0.2.0 accepted are now refused, on purpose:** a value for a private field that has only a getter, for a Kotlin property with `private set`,
  for a private map that only a method such as `put(key, value)` fills, or for a field that the class's builder has no method of that name for. Give the class a constructor or a setter for it.
- `super.hashCode()` in an enum is that of its name. `Arrays.deepToString` of an array inside a collection aborts, as does `Arrays.toString` of an array that holds itself: both showed an address.
  No command starts in a JVM that does not explain null pointers, or that is given other locale data, currencies, zone rules or the old merge sort, since a replay without those options would differ.
  `bin/baton` overrides the usual ones in `JAVA_TOOL_OPTIONS`. `worker`, `dev` and `export` also refuse `-XX:+OmitStackTraceInFastThrow`.
- `==` is false of a string or a box that the same method has just made, or of a string that it has had a callee make. A `compareAndSet` that expects one fails.
- Two reversals of one comparator are equal, as in the JDK.
- `Testkit.plain` undoes a change that was made through a stored `subList`, or to a map whose `entrySet` is stored.
- `Testkit.plain` refuses unknown and missing names and duplicate keys, as workers do. The compiled `Testkit.state()` shows any `ConcurrentHashMap`.

## Deploys

- A deploy checks every class and constant that was ever stored, whichever field holds it. It now refuses an edit to a stored constant, lambda or anonymous class, a type argument that
  stored values do not fit, an old name that goes to something else, and a change to a class that a dropped field still holds ([the table](../docs/deploys.md)). So does `baton dev`.
- A name in `@Renamed` that something else has or claims is the compile error B015.
- A stored subclass of a collection no longer blocks deploys, nor does an edit that was made before anything of that kind was stored. Pending effects keep their code when they are no longer sent.
- A call that waits through a deploy which changes its workflow's JSON gets a 503 and does not run. It used to run, or to abort with `baton.Unsupported`. `baton deploy` refuses to reorder a workflow's parameters.
- A read with an ID costs a look-up if its workflow was logged in an earlier version, so that a retry gets its first reply.
- A purge removes the values of dropped fields. After a drop it reads every entity once, and logs a new kind of internal call for each that has one.
- Jars have two more entries, `stored-code` and `history`. A jar of 0.2.0 has no record of its lambdas' code, so the first deploy over it compares their compiled code. If that refuses a harmless edit, deploy the unchanged source first.
- A deploy that removes or changes what only dropped fields hold reads every entity first, and pauses the cluster a little longer. It is refused if one thread cannot keep up with the writes. The logged jar has one more entry, `dropped-kinds`.
- A deploy takes as long as its review needs, and ends only after a minute without progress. Its route no longer answers 503 after 30 s, and `baton deploy` waits while its worker is alive, unless it is given `--timeout`.
  A review whose snapshot is trimmed from the log, as by a purge, begins again, and is refused the third time.
- A deploy also refuses an edit to a key function, `toString` or `compareTo` that a stored comparator reaches indirectly, a stored lambda or constant that loses a supertype, and boxing a number that was widened earlier.
  It prints when a stored enum's ordinals change, or a stored record becomes a class.
- A deploy also refuses a new order that comes from a dependency's key function, or that concerns Guava's `Ordering` or `ImmutableSortedSet`. If 0.2.0 compiled both jars and a sorted collection is stored, it may refuse an edit to any method that the JDK could call. Deploy the source then.
- A deploy also refuses a new hash code for a key of a stored hash table that is not the JDK's, such as Guava's `ImmutableMap`, and an edit to a comparator that is an enum's constant or that a key holds.
- If such a table is stored and a field's type hides what it holds, as `Object` does, that goes for every stored class. It also goes for the elements of an array in a class that asks for hash codes, other than a string's or a number's.
- A stored comparator of Kotlin or Guava no longer blocks a new `Comparable` class, or an edit to an unrelated lambda. For this and for indirect comparators, the jar's entry `orders` has more digests, in the same format.
- From the next deploy, a pending effect is stored with its type, which a rename of its class no longer changes. For those that 0.2.0 sent, the logged jar has one more entry, `old-effect-names`.
- `baton purge` fails while the body of a pending effect holds a dropped field.
- A class with `@Renamed` keeps its stored lambdas. A jar that 0.2.0 compiled is refused if it lacks methods of stored objects.
- A deploy refuses to change the value of a stored enum constant's field, or to make a stored inner class use an enclosing object that it did not keep.

## Timers, effects and limits

- A worker that is alone no longer believes a clock that is far ahead of the cluster's last known time. After an outage of over 10 minutes,
  the time stays behind until a second worker joins, unless `--expect-workers` is 1.
- An exception's message of over 16 MB aborts with `baton.LimitExceeded`, and the digits of a `BigInteger` or `BigDecimal` in a result or an effect are charged.
- A request aborts with `baton.LimitExceeded` if it adds more to its entities than about an eighth of a worker's heap, and over 128 MB, as by passing one long text to thousands.
- Once deployed again, code pays for long messages of exceptions, sliding windows, and regular expressions with very large classes. A pattern for dates may have 1,000 characters.
  Each group of `groupingBy` counts as 40 bytes allocated, unless the map is of your own class. A regular expression with over 64 ways to match nothing pays for them when it fails at the end of its text.
- A rehearsal asks for no more keys at once than it has room for, so a request with thousands of long keys may need more round trips.
- `export` and `feed` give a `BitSet` with over three million set bits in Base64, and `inspect` cuts one with over 20,000.
- A worker that claims a generation waits 6 s for the log, and not 4 s, before it refuses its clients.
- A worker's port for peers keeps at most 1,200 connections that have not said hello.
- `baton faults check` fails any 410, unless it is given `--keep-replies-seconds`.

## Commands, the client and access

- **`cluster up` keeps the log, topic, tokens and certificates** in its folder, and uses them when a later command leaves them out. It refuses another log or topic while its workers hold this one.
- **With tokens, `cluster up` protects its log** by a certificate of its own. `export`, `backup` and `restore` then need the `--peer-` flags that it prints.
- `--dir` fails if no worker of that folder runs. Commands on a copied folder act on the copy.
- A worker refuses a `store` or `visits` that is not Baton's, and a log node a folder in its own that is no replica.
- Commands refuse an argument that is not valid text, and a JVM whose charset is not UTF-8. `baton list` prints an unusual key as a JSON string.
- **The Java client refuses an argument that would arrive as something else,** such as a subclass, or an `Integer` where `Object` is declared. It throws `UnreadableResult` where it threw `IllegalStateException`.
- Replies and the feed have `"details"` beside a result that may hold a subclass or a `Date`, so that the Java client can read it. This needs a deploy. Until then, the client throws `UnreadableResult` for a plain class that has a subclass too.
- `baton dev` no longer misses an edit that comes while it is deploying the one before.
- One wrong clock no longer cuts `keepFeedSeconds` short, keeps the log from being trimmed, or makes a purge fail.
- `baton dev` refuses a cluster's folder, and `cluster up` one of `dev`. Each used to serve an empty state there.
- The Java client makes one look-up before its first call, and dates its IDs past a horizon that lies in the future.
- Changing the case of text that is not ASCII costs a turn a character. A word of thousands of capital sigmas, a very long run of combining marks and a URI with very many `..` exceed the limits. Deploy again to get these prices.
- The feed, exports and `inspect` add `"@type"` where the declared type does not give the class, and `"$contents"` for a subclass of a collection.
  An exception has `"$message"` and `"$cause"`, and **a `Date` is written like an `Instant`**, with its milliseconds.
- The Java client keeps the sign of a result of `-0.0`, and the order of a `SortedSet` or `SortedMap`, which it used to sort anew.
- The testkits run the application in US English and UTC, as workers do.
- A worker, a log node or `baton dev` refuses to start without a kind of token, secret or certificate that it last had on that folder.
- `CANON_EQ`, `HexFormat`, `Base64` with line separators, normal forms, percent escapes, repeated arguments of a format, very long locale names and patterns with a literal of over 100 KB abort before they allocate too much (hostile-10). Deploy again to get this.
- So do a printed list of your own objects with long texts, and a `DateTimeFormatter` that is doubled again and again. A currency symbol, or a text for `appendText`, may have 100 characters (hostile-10).
- A request that is too large for one worker's heap gets a 503, and no longer a 413, since a larger worker may have run it.
- Readers of the feed take turns at values over 2 MB (hostile-14). An orderly leave no longer holds heavy requests back (hostile-17).
- The server and `baton call` date their IDs after a horizon that a fast clock has placed (operations-11). For that, `baton call` makes a look-up first.

## The testkit

- `Testkit.plain` no longer keeps what a comparator, an overridden `put` or `removeEldestEntry` did while it undid an aborted request.
- `Reply.agreesWith`, on a reply of the plain testkit, also compares the order of an ordered map's keys, the scale of a `BigDecimal`, and any message that the application wrote.
  `agreesInValueWith` leaves out the first two. `Reply` is no longer a record, but has the same constructor and methods.
- `state()` lists a `LinkedHashMap` or a `LinkedHashSet` in its own order.
