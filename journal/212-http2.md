# HTTP/2

```sh
bin/baton bench --batch 1 --http2 --rate 60000 --threads 1 --in-flight 10000 --urls ...    # against the stub of page 211
```

A single call cost 160 µs. In HTTP/1.1 it needs a connection to itself, and a read, a write and a wake on each side.
All figures are from three cores of a busy machine, against [the stub](211-cost-of-the-front.md). **No quiet host was measured here.**

| one run of each, still warming | calls a second, of 60,000 offered | the worker's HTTP, µs | the driver, µs |
| --- | --- | --- | --- |
| HTTP/1.1 | 33,839 | 24.7 | 29.4 |
| HTTP/2 | all | 9.6 | 10.3 |

| the Java client, three runs in turn: thousands a second | 1 in flight | 100 | 1,000 | 10,000 |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 2.0, 1.9, 1.8 | 17, 28, 17 | 55, 44, 33 | 198, 237, 228 |
| HTTP/2 | 2.0, 1.9, 1.6 | 16, 52, 50 | 40, 94, 49 | 236, 257, 306 |

## Choices

- **Netty's frame listener,** and not a child channel for each stream, which would build a pipeline for each call. That was not measured. Replies that are ready together share one flush.
- **One account for both versions.** `ClientConnection` has the tokens, the deadlines and the place in the table of connections, and a stream is the same `HttpExchange`.
- **Our own step for `Upgrade: h2c`,** since Netty's handler gathers the body before any token or budget has been checked. Java's client has no other way to HTTP/2 in the clear.
- **16,384 streams, and not a pipeline's 128.** Java's `HttpClient` asks for HTTP/2 by default, so programs that never chose it now get it, and it opens no second connection when the streams run out. Each stream is charged to the memory budget instead.
- **`bench` keeps HTTP/1.1 unless told,** so that the same flags still drive 0.2.1.

## What one connection puts at risk

| in HTTP/1.1 | in HTTP/2 | so |
| --- | --- | --- |
| a timeout closes the connection | it resets a stream, and the retry would take the same dead path | the Java client makes a new `HttpClient` after a timeout |
| a worker that holds too many replies closes the oldest connection | that would lose all of a client's calls, again and again | it resets all responses but the oldest |
| `Connection: close` comes with the last reply | a GOAWAY could come before it | it follows that reply, unless another request comes first |
| a client with no token gets 16 requests on a connection | that GOAWAY failed 19 of 1,500 probes from Java 17.0.15, and one more hung | a client that echoes a ping has read its replies, and its count starts again |

The first build dropped every connection without a word: the encoder of HTTP/1.1 was still in the pipeline when the settings were written.
