# Clients that hold connections, do not read, or come from another web site

**To repeat it:** `benchmarks/hostile_http.py` and `benchmarks/handshake_flood.py`. The top of each says how to start its cluster.

## The problem

A review with hostile clients found that one with no token could stop a worker's HTTP API, while `/readyz` said 200.
There were three causes.

- Netty decodes everything that one read brought. We stopped reading at 128 pipelined requests, but by then thousands had
  been answered. Their responses were charged to the one budget that calls need, and then exhausted direct memory.
- At 16,384 connections we refused the newcomer, so silent connections locked everyone out.
- Bodies were parsed on the network thread, and the JDK reads a long number in quadratic time.

Writing the attacks (`benchmarks/hostile_http.py`) showed a fourth: unfinished headers were not counted at all. 8,000
connections with no token, each with 3,000 tiny headers, ended a worker with `OutOfMemoryError`.

## What we chose

- **The decoder pauses** (`RequestDecoder`) when the connection wants no further request, and after 200 µs on the thread.
- **At a bound, evict whoever has made no progress for longest** (`ConnectionTable`), for connections and for the memory that
  waits on clients. Connections that have made no allowed request have a small bound of their own, and get 16 responses.
- **Bodies over 64 KB are parsed on other threads,** and numbers of 500 digits or more by Jackson's fast parser: 54 to 184 µs for
  10,000 digits, where the JDK took 1,215 to 1,256.
- **The last eighth of the budget for requests is kept for small ones.**
- **`/readyz` fails** when there is no memory for a small call, or when calls have waited 5 s with no reply to any. With a
  workflow that looped for 7 s, it gave 503 from the fifth second until the reply. A full queue does not count, since
  overload would then take all workers out of a load balancer at once.

We did not build these:

| option | why not |
| --- | --- |
| a small bound on each connection's unsent bytes | one legal reply is 16 MB, and a bound for each connection is none for 16,384 |
| a short timeout for silent connections | 16,400 are opened again in two seconds |
| a share for each client address | behind a load balancer all clients have one address |
| evicting the largest holder | that is the honest client with a large reply, when the attacker has many small ones |

## Numbers

Three workers with heaps of 1.2 GB and three log nodes, all on six cores of a busy 32-core machine, with the command at the top
of the script. One run before and one on the finished code. The ordinary client makes about 200 calls to the attacked
worker, so its p99 is the third worst call.

| attack | before: failed calls | p99, ms | after: failed calls | p99, ms |
| --- | --- | --- | --- | --- |
| none | 0 | 65 to 97 | 0 | 106 |
| silent | 200 of 212 | 114 | 0 | 74 |
| unread-console | all | over 10,000 | 0 | 174 |
| unfinished-headers | the worker died | over 10,000 | 0 | 520 |
| long-headers | not run | | 0 | 111 |
| idle-with-token | 1 | 93 | 0 | 16 |
| unread-with-token | 200 of 201 | 512 | 0 | 623 |
| stalled-uploads | 1 | 53 | 0 | 25 |
| long-numbers | 0 | 4,118 | 0 | 27 |

`HttpCost`, twice each and alternately, at a load of about 20 to 29: a call in batches of 100 cost 0.80 to 1.11 µs before and 0.78 to
1.11 after, and a single call 16 to 30 µs before and 16 to 29 after. That was before the bound on the count of headers.

## Wrong guesses

- **That time slices were enough.** unread-console still gave a p99 of 1,020 ms. The listening socket shared a network
  thread, and accepts 16 connections a turn. With a thread of its own it was 235 ms.
- **That 100 responses without a token were few.** With 900 such connections to each of three workers on three cores, the p99
  of a steady client was 1,830 ms. With 16 it was 646 ms.
- **That counting the memory of headers was enough.** It kept the worker alive, but parsing 3,000 headers on each connection gave
  p99s of 429, 1,513 and 2,137 ms. A request may now have 100.
- **That a TLS handshake could be charged a flat 32 KB.** Only about 600 then fitted, and 8,000 silent connections evicted 2 of 193
  ordinary calls in the middle of theirs. It is now charged what has arrived, and none of 193 failed.
- **That a failure of `FuzzTest` came from closing inside the decoder.** It came back after that was changed. Netty's channel
  for tests runs waiting tasks inside a write, which no real event loop does. With pauses at random the test failed within a
  second on that channel, and passed 200,000 inputs on one that runs a task at a time.

## Floods of handshakes

A client can replay one recorded greeting for nothing, and each costs the worker a signature. The port for peers is worse, since
the engine's own thread serves it. With 3,000 greetings a second offered to one worker, [one run each](results/known-bugs/handshake-flood.txt):

| flooded | a client's worst call on one connection, before | now | on new connections, before | now |
| --- | --- | --- | --- | --- |
| nothing | 552 ms | 635 ms | 549 ms | 611 ms |
| the port for clients | 6.9 s | 389 ms | timed out | 385 ms |
| the port for peers | timed out | 171 ms | timed out | 220 ms |

The first row ran first, on cold code. `HandshakeGate` holds back a connection's bytes until its thread has spent as long on other things as on handshakes.
Addresses take turns, which costs nothing where all clients have one address. A second handshake on one connection is refused.

| option | why not |
| --- | --- |
| Netty's executor for the handshake's tasks | By our reading, it buffers without bound while a task waits, and loses what a client sends just before it hangs up |
| that executor for the first step only | an attacker could pass it on many connections, and then send all their second steps at once |
| so many handshakes a second | their cost depends on the key and the machine |

None of those was built. A worker that asks a peer to call back used to hang up at once, and its request would have been lost in the queue. It now lets the peer hang up.

## The log's port

Kafka's TLS could always be configured, but `baton log` asked for `--open` whether it was or not, so our own instructions for a secure cluster left the log open.
Their example of TLS also lacked `ssl.client.auth`, and so admitted everyone. Log nodes now take the workers' `--peer-cert`, and workers use it for the log. A node needs
`--open` only if Kafka's own reading of its settings has a listener beyond loopback that asks for no proof. We did not derive a SASL password from the
admin token, since tokens are replaced one worker at a time and would cross the network in the clear. We did not measure what TLS to the log costs.

## What is left

These rules bound what a client can hold, not what it can make a worker do. A sustained flood of requests
still takes the network threads, and a large batch waits for a parser thread behind hostile ones. Neither was measured.
Silent connections to the port for peers are bounded only by their timeout, and handshakes on a log node only by Kafka.

## Who may do what

The guard against other web sites ran only on a worker with no token of any kind. It now runs for every request that gets in
without one, and checks `Host` on reads too. Under `--open` we cannot know a worker's names. A flag that lists them would be
exact, but would break every program that calls by a service's name, so there only what looks like a browser is held to an IP
address. It was tried with forged headers, not with a browser. Admin routes with no token are for the worker's own host.

`/metrics` has a token of its own, so that Prometheus need not hold one that deploys code. A jar may unpack to 32 MB, and data
folders have mode 700.
