# Every change in 0.3.0

[The changelog](../CHANGELOG.md) has the steps of the upgrade, and the changes that matter most.

## New

- [Runs](../docs/runs.md): a method may wait for a time, a condition or an effect's answer, in Java and Kotlin. With them come `@RenamedWait`, `baton runs`, `baton cancel`, `deploy --drop-wait` and `GET /v1/runs/{Class}/{key}`.
- [Indexes](../docs/indexes.md): sorted maps of any size that change with the transaction, with ranges, pages and queues.
- Effects reach [a provider's own API](../docs/timers-and-effects.md#a-providers-own-api): each class may have its own idempotency keys, secret headers, a plain JSON body, statuses that are answers, and a rate and a bound for the whole cluster. Retries honour `Retry-After`, and have jitter. Backlogs show in `baton status`, `baton pending`, the console, the metrics and two alerts.
- `baton each` calls a workflow on every entity of a class, or for each line of a file, and can resume. `POST /v1/check` checks a batch without running it, and `POST /v1/requests` says which of many IDs have run.
- Kotlin's `by lazy` and `buildMap`, and Guava's `Suppliers.memoize` work in an object that a getter returned, and in a read.
- Before it switches, a deploy prints what changes, as its route does with `preview`. It and its dry run say `This cannot be undone` if the way back would be refused or would lose values.
- A deploy may edit `equals`, `compareTo` or a comparator, if [every stored collection still works](../docs/deploys.md#keys).
- A compiled jar carries its class files, so a later Baton can compile it again. While the code is outdated, `/readyz` says `ready for a deploy`, and `baton status` fails with the remedy.
- A log node can be [replaced or moved](../docs/running.md#replacing-or-moving-a-log-node) by starting it at its new address. With `--ready-port` it says when the next may be stopped.
- The console and spans show [why a call was slow](../docs/monitoring.md#why-a-call-was-slow), and `baton_workflow_latency_seconds` has each workflow's latency. Reads count among a workflow's answers and aborts. The console warns of lost nodes and of old figures.
- `BatonClient.submitForReply` gives a call's whole reply without waiting.
- `baton backup` and `baton restore` take [`s3://BUCKET/PREFIX`](../docs/data.md#to-a-bucket-and-to-a-second-site), and `baton backup --follow` stays seconds behind the cluster.
- A worker that leaves first serves for `--drain-seconds` (10) with `/readyz` at 503, and SIGTERM no longer cuts its handover short after 20 s. `/readyz` stays 200 through a short change of generation. `/startupz` also waits for standbys.
- Commands try again after a proxy's 429, 502, 503 or 504, and the console works under a prefix.
- The Kubernetes files let effects and spans out, and give each worker a volume and a host of its own. To apply them over the old ones, first run `kubectl delete statefulset baton-worker`. An alert fires when no worker can be scraped.
- Later releases are [upgraded to one node at a time](../docs/deploys.md#upgrading-baton-or-the-jdk), with a way back until `baton raise-version`. The log holds a cluster version. A worker or command that is too old for a log or backup stops, and says so.
- Workers serve [HTTP/2](../docs/http.md#limits), with and without TLS, and the Java client uses it.
- A [TypeScript client](../docs/web.md) has types that are generated from the application. OpenAPI also describes runs, and Kestrel has a live seat map.
- `baton bench --profile read-storm` sends five reads for each checkout, and checks that each is fresh.
- A read can be [watched](../docs/web.md#what-a-watch-promises): over server-sent events, in both clients, and with `baton watch`.
- A call token can be [limited to named workflows](../docs/security.md#limited-tokens), a token of `--feed-token-file` reads only the feed, and token files are [read again when they change](../docs/security.md#changing-tokens).
- `baton export --class A,B` writes only those classes.
- Commands start sooner, and `baton aot` makes a cache for them too. A JVM that a cache does not suit says so on standard error.
- Closing the Java client closes its connections, on Java 21 or later.
- A deploy's review, and so a reload of `baton dev`, grows more slowly with the number of earlier versions. The compiled testkit is quicker.
- `baton interfaces`, in a clone, times every command, route and client at two sizes.
- The release archive has `baton demo` and `baton bench`.

## Changed

- [A new scheduler](../ARCHITECTURE.md#the-scheduler) has no step that waits for every worker. A request that fits only a larger worker now runs there, where it got a 503. Most traffic is quicker, but [some is slower](../docs/known-issues.md#under-load).
- Under overload, a post that has had no turn for a second [gets a 503](../docs/running.md#overload).
- Deleted and overwritten data [leaves the disks](../docs/data.md#erasing) within about four days by default.
- Times in results, effects, feeds, exports and `inspect` always have their seconds, and a `Date` in a result is written like an `Instant`. Stored replies do not change. An argument may lack its seconds, and have a space for its `T` or an offset such as `+0200`.
- A busy cluster takes snapshots up to five times as often (`snapshotRequests`), and replaces a silent worker up to 0.3 s sooner. To keep all of `silenceMillis`, set `silenceMarginMillis=0`. The leader [logs the stages of each pause](../docs/recovery.md#reading-a-recovery).
- A reply's `details` name the order of a sorted collection or a priority queue.
- `baton restore` names the mark at which the feed goes on. A mark that is over 256 generations old gets a 409.
- A worker waits at an empty log, and creates no topic. The first leader after the upgrade writes a base.
- `init` and `restore` refuse hosts without ports, or a cluster's folder, as `--log`. `init` refuses a log on which a restore has begun.
- Kestrel's `Reservation` sends its charge in the wake after `pay`, stays for a day after its end, and has `cancel`.
- `baton differ --app` takes `--sharing`.
- The console shows what its worker has answered, in place of batches and rounds.
- `baton list` also quotes a key that has a no-break space at an end, or a byte-order mark.
- New standbys, and workers that join with an empty disk, copy their partitions from the owners' disks and not from the log. They log `restored from owners`.
- A worker that is dismissed as slow stays out for 20 s, and up to 15 minutes if that repeats. The leader logs the reason as `found straggler`.

## Fixed

- Any retention time on the topic erased the whole log at once. Records are now dated far ahead, and Baton's log nodes refuse settings that drop records.
- The log could stop until an operator acted, after one old log disk beside a crashed node or an empty disk. A log node on a slow link never caught up.
- A log node's later folder could overwrite what old copies had committed since, or crash them. It now [waits for an operator](../docs/recovery.md#when-the-log-has-two-histories). A log node on an empty folder crashed if the controller resigned just then.
- A host's new IP address went unnoticed for 30 s, and a node stopped at once if its own name was not yet published. A worker could undo an operator's move of Kafka's replicas.
- After a restart of all workers, everybody waited while one that was a few seconds early fetched the whole state. A worker could not start again once it had filled its disk, or had stored many large entities on a small heap.
- A worker founded a new cluster on an emptied log or a mistyped topic.
- A lone worker believed its own clock. It now takes the earlier of that and the log nodes' median, whatever `--expect-workers` is.
- A deploy could lose the keys of a Bloom filter or those with a cached hash code, or leave a set with one element twice. `baton dev` erased removed fields unasked.
- A class could not be removed with its dropped field once the cluster had sent an effect.
- The feed could skip changes, without `after` or with a mark of another cluster.
- A cache that was filled through a getter's copy could forget its first value, or abort the request. An entry from the copy of a map missed a later `put`; now the read aborts, or the `put` if another entity has stored the entry.
- A stored entry could stay frozen although it had one holder. Locks that 0.2.0 stored, or that a deploy added, could be taken for each other.
- The Java client guessed a sorted result's comparator.
- A comment in a token file was a token, and a byte-order mark could turn TLS off. A file that is not UTF-8 is refused by name, and a certificate's lines may end in blanks.
- `cluster up` forgot flags such as `--effect`, `--set`, `--workers` and `--open`. It keeps them all, and names those that it takes from before. To go without one, delete its line in `cluster-settings.json`.
- An application of about 15,000 lines failed to compile, with B017 for a method that was not its own. A jar may now have 256 MB, if [the workers' heaps allow](../docs/http.md#limits).
  The steps in `/v1/admin/application` no longer have `text` and `mermaid`; `baton explain` gives both.
- In the console, a double click on Call made two requests.
- A backup whose last requests had aborted could not move between `baton dev` and a cluster.
- The changed clone of a constant or of a shared object computed its cache afresh, where Java's may keep the source's value. That read now aborts, and a deploy that makes an ordinary field of such a stored cache is refused.
- An argument `-0.0` became `0.0`. A sorted map or set in an argument merged `1.0` with `1.00`, which now aborts the request.
- The first and last entries of `LinkedHashMap.reversed().sequencedEntrySet()` are snapshots, as in the JDK.
- `Testkit.plain` accepted arguments and answers that a worker refuses.
- An `EnumMap`'s entries are snapshots once they are in an array or a list, as in the JDK.
- `Testkit.plain` left traces of an abort in a stored view, comparator, composed function, exception or lock.
- A new workflow could give the name of one OpenAPI schema to another type.
- A body may have a byte-order mark, or be packed with gzip. Broken JSON is refused with its line and column.
- `baton cluster start` of a worker that 0.2 had listed succeeded, although that worker stopped at once. It now fails, and names `cluster up`.
- The console, `inspect`, `runs`, `answer` and `cancel` showed emoji as escapes.
- A file of requests may have a byte-order mark. One that is empty, or is not UTF-8, is refused by name.
