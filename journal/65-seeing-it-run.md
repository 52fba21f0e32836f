# Finding an abort's stack trace by running it again

**To repeat it:** `bin/baton bench --running DIR --scale 0.002 --rate 3000 --seconds 90` with the console open, and `mvn -pl cli -am test -Dtest=SpansTest`.

## The problem

Someone who built a shop on Baton saw "7.9 aborts a second" in the console, and could not learn which workflow, which error or which request.
Workers record no stack traces: the application's exceptions skip `fillInStackTrace`, a tail call leaves no frame, and the lines that remain depend on
placement, so they must never reach a reply. The same person found no metric by workflow or for the log nodes, 74 of 79 metrics without help text, and no
dates in the log.

## The options

Only the last was built. The others were judged by reading the code, and were not measured.

| option | for | against |
| --- | --- | --- |
| Record the throwing site | It is the real run | One line, without its callers. It may be thrown on any worker, and often in a run that is undone, so it would have to travel with every outcome |
| Trace a sample of requests in place | Real runs, whole traces | Tracing changes the messages and which frames travel, so both forms would be live in the engine. A rare abort would seldom be in the sample |
| Run each new kind of abort again at once | The state has had little time to change | Any application that declines a request would load its classes twice, and the second copy passes through the same call sites that the JIT has specialised for the first |
| **Run it again when an operator opens it** | No cost until then, and no change to the engine | The state may have moved on |

So the thread that writes an HTTP reply keeps the call and the error, five for each workflow and class of exception, and nothing more happens.
`Tracer` loads the logged jar again with tracing on, runs the call on a thread of its own, and fetches each object as `baton inspect` does. It compares
the new error with the old one, and says which it is: the same, the same class with another message, or not available. The copies are not from one
moment, and the random numbers are others. That is why the console says where a trace comes from.

## What was seen

Three workers and three log nodes ran on 8 cores of a busy machine, under `bin/baton bench --running DIR --scale 0.002 --rate 3000 --seconds 90`.

- Five kinds of abort were sent to two workers and opened on the third. Four gave their lines, in 30 to 60 ms, the first load of the jar included.
  The fifth named a missing entity as an argument, and so has no line. In Chromium it is one click from the list to `Buyer.java:23`.
- A log node was killed. The console and `baton_log_node_up` showed it at the next look, about 10 s later.
- Two clients then asked for traces without pause for 16 s, while another kept that workflow aborting and a worker was killed. All 1,083 had the right lines,
  and the benchmark's audit passed.
- Counting a reply by workflow took 17 to 22 ns of a network thread, and keeping an abort 86 to 113 ns, in a warm loop on one thread over parcels of 100 checkouts.
  A sale costs [over 60 µs](../docs/performance.md). The main job was not run against the commit before: the machine's load was 70 on 32 cores, and 0.03% would not have shown.
- `promtool check metrics` 2.42 has nothing to say of Baton's metrics. It dislikes three of Micrometer's names: `jvm_compilation_time_ms_total`, `process_cpu_time_ns_total` and
  `system_cpu_count`. We first kept them, since other people's dashboards know them, but then the check could never be clean. They are now
  `jvm_compilation_seconds_total`, `process_cpu_seconds_total` and `system_cpus`, and it [prints nothing](results/libraries/promtool.txt). The second `baton_calls_total` had already become `baton_entity_calls_total`; a test now holds that.

## What else was decided

- **A busy workflow replaces its five aborts within milliseconds,** so the one on the screen would be gone before anyone clicked. The worker that shows a list keeps
  the last 100 that it has shown.
- **Log nodes are watched from the workers,** with the metadata requests that already find a node that is out of reach. That needs no further port or token, and a dead
  node is reported by the living. It says nothing of a node's disk.
- **JSON logs are a small provider on top of `slf4j-simple`,** which keeps its levels and costs a start nothing. Logback was not tried.

## OpenTelemetry

An effect is delivered by the worker that owns its sender, which has never seen the caller's `traceparent`. Putting the context into the logged call and the stored effect would
survive a crash, but would change both formats, and a retry with another header would have to count as the same call. So the context stays outside: an effect's ID has its request's position, and the worker
that answers a sampled request tells every member the context for that position. The SDK exports; without the flag it is not loaded.

At first that message left with the reply, and so together with the effect. Every delivery waited up to 50 ms for one, which an unsampled effect never gets. Announcing each sampled request on arrival would have let an effect wait only while
one is in flight, but on a busy cluster one always is. Now the message leaves as soon as the request has run, before its batch is logged, and nothing waits. A batch may be lost and its positions given out again, so the key has the time too.

| three workers, 6,000 requests from 24 clients, a tenth sampled ([raw output](results/libraries/spans.txt)) | from the reply to an unsampled effect, p50 | sampled effects with their context |
| --- | --- | --- |
| with the wait | 65 ms | 600 of 600 |
| without | 15 ms | 600 of 600 |
| without, and a worker killed | 13 ms | 599 of 600; none had a wrong one |

No real collector has read the spans, since we could not get one. The protocol's own protobuf classes parse all 121 exports of those runs, and `SpansTest` now checks IDs, parents, kinds and attributes with them.

The Java client takes an injector of headers, so it needs no OpenTelemetry itself. Headers belong to a whole HTTP request, so a traced call cannot share a batch. It therefore sends only sampled contexts, and at most 200 a second.

## Wrong guesses

- A worker that is between generations knows no members. The first version then listed its own aborts as if they were the cluster's. It now says that the others are missing.
- Aborts were told apart by position and opened by ID. Read-only calls have no ID and may share a position, so they now get a name from their position and arguments.
- The first spans never appeared, because a request's headers are dropped once it has been routed. The two trace headers are now kept, up to 512 characters each.
