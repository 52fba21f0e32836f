# Between workers

**To repeat it:** There is no command for the comparison. `benchmarks/breakdown.py` gives the present CPU by kind of thread.

## The problem

A batch is about 13 rounds in lock step, and a round ends when its slowest worker has woken up. With
the usual network thread, a packet wakes three threads: the sender's network thread, the receiver's,
and the receiver's engine. On our busy virtual machine, an idle worker's threads spent 140 to 190 µs of
CPU for each wake-up.

## What we did

**The engine thread is the event loop.** It sleeps in `epoll_wait`, reads its own sockets and writes
to them directly, through Netty's `ManualIoEventLoop`. A packet wakes one thread. We did not measure
the alternative: the host was never quiet enough to time a round. To try it, give the first
`Switchboard` in `PeerTransports` a loop of its own and hand `send` to that loop.

The price is that a busy engine reads nothing, pings included. So a copy of each ping goes to a second
port, whose thread does nothing but answer. Checksums and TLS also run on the engine thread; what TLS
costs is in [the HTTP front](02-http-front.md#what-tls-costs).

**One connection for each pair,** so that TCP's acknowledgments ride on the answers. Two workers begin
a round at the same moment, so they nearly always call each other at once, and choosing between two
live connections without losing or reordering a frame needs a handshake of three steps. Instead only
the lower address makes connections, and the other rings and hangs up.

**A broken connection is redialled at once.** A refusal means that the process is gone, with no timeout
to wait for. Under light load on an overloaded host, calls stalled for 65 ms to 1.2 s after `kill -9` of a
worker (eight kills), and for 1.0 to 1.3 s after a freeze (four), which has to be timed out. A ninth kill
came 3 s after a blackout and took 5.6 s, of which 3 were replay on JVMs that had just started.

**Strangers.** The first frame must carry an HMAC keyed with the Kafka topic's random ID, which only
those who can read the log know. That needs no secret to be handed round, and also keeps two clusters
apart. It does not stop someone who can watch the network; `--peer-cert` does.

## Small workers

Sixteen workers at `--worker-memory 256` sold 7,500 a second and passed the audit. The largest took
220 MB, with 32 threads and 49 sockets. Idle, each used about 3% of a core, nearly all for ticks and
pings, so `cluster up` slows the pings where there are over two workers to a core.
