# Answering each call of a batch when it is done

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 213000,450000 --seconds 8 --warmup 25    # and with --whole-posts
```

## The problem

A post of 100 was answered when its slowest call was. Traces put that at 7 of a hot checkout's 25 ms in the worker. It also hid which calls were slow: every workflow of a mix showed the same latency.

## The choices

Only the chosen options were built, so the others have no numbers.

| question | chosen | not chosen |
| --- | --- | --- |
| how a client asks | The same route, with `Accept: application/x-ndjson`. A worker of 0.3 ignores that and sends the array, so a client goes by the response's type, and a rolling upgrade needs nothing more. | A new route needs a fallback after a 404, for each worker behind a load balancer. |
| a line | `{"entry": 3, "reply": {...}}`, with the reply unchanged. | Matching by ID fails for reads, which need none, and for one ID sent twice. |
| what the engine does | It always answers in parts, one for each post and manifest, each through the reply gate. Whoever wants the whole gathers them. So the simulator runs the same path. | A flag for each post would leave one of two paths unsimulated. |
| replies that may be corrected | A conflict, a mismatch and a read that was once logged wait for the end of the post, where `RetriesAcrossDeploys` sees them as before. | Reconsidering each part would parse the body again for each. |
| a slow reader | A part is made only if nothing of that response is unsent. The other replies stay where an array's would, under the same accounts. | A queue of parts needs a bound and an account of its own. |
| a failure after the first part | The body ends, and entries without a line count as a 503. | A last line with the error is one more case in every client, which must handle a broken connection anyway. |

## How often to write

We guessed that a pause of an eighth of the post's age after each part would make streaming free, since the parts then grow only with the logarithm of the wait. It was free at the steady rate, and not at the peak.
There a post's replies come between about 100 and 350 ms, which is ten parts, each with a write, a timer and a wake-up of the driver.

These are single runs on a host of 32 cores with ten workers, which other tenants disturbed more or less. They were not made in turn.

| | at 213,000: hot p50 and p99, ms | HTTP, µs a sale | at 450,000: HTTP, µs a sale | the driver, µs |
| --- | --- | --- | --- | --- |
| whole posts (6fff2279) | 66, 102 | 7.1 | 6.1 | 4.6 |
| an eighth of the age (13a7e91e) | 58, 100 | 7.0 | 10.0 | 6.8 |
| an eighth, rising to a half at 200 ms (af130b7f) | not comparable | | 9.9 and 10.0, against 6.3 for 0.3.1 | |

The third row gained nothing. The share still grows with the age, but now from a quarter at 50 ms to a half at 100, and the pause is 100 ms at most. Long waits are the sign that processors are short, and an idle cluster can afford its writes.
On two overloaded workers, one run of each then gave 3.0 µs of HTTP a sale with lines and 2.7 without, and 3.5 and 3.0 in the driver.
The pause also comes before the first part, which used to carry one or two replies.

**That did not help on the host either.** With 8 to 10% of its time stolen, and one run of each at 450,000 with `--in-flight 100000` (0183f032):

| | sold a second | HTTP, µs a sale | the driver, µs |
| --- | --- | --- | --- |
| 0.3.1 | 260,000 | | |
| lines | 238,000 | 10.2 | 6.2 |
| `--whole-posts` | 276,000 | 6.0 | 4.5 |

Three rules for the pause all gave 10 µs, and a run on eight workers without `--in-flight` gave 7.8. So our guess that the number of parts was to blame was probably wrong.
We now suspect the driver. Lines free its full window a few places at a time, and after 2 ms it sent those few as a batch. It now waits until such a batch is full. **That change has not been timed,** and the batches' sizes were never counted.
If it is the cause, the pause can go back to an eighth of the age, which is better for the median.

Streaming lowers the median, and cannot lower the p99: the slowest of 100 calls is about the p99 itself.

## What HTTP and JSON cost

`benchmarks/StubWorker.java` has the real server in front of an engine that answers at once. On shared cores, at 300,000 calls a second in posts of 100, it took 2.0 µs a call, and the driver 2.9. So the driver can offer 800,000 a second with under three cores.
The rest of a real worker's 6 µs is not parsing. We take it for cold caches and wake-ups, but did not show that.

- A fifth of the 2.0 µs went to finding byte offsets one character at a time. That now takes eight at a time.
- A single call over HTTP/2 took 11.9 µs, and 11.1 in the driver, at 60,000 a second. The profile is flat: a quarter is Netty's flush, with four pooled buffers for each response, and an eighth is making a parser. Nothing there was changed.
  After 25 s of warm-up, ten workers on a quiet host sold 151,000 a second that way with a hot p99 of 93 ms, and 209,000 when offered 220,000 (9d0a6d0d with `commitByMajority`, one run). The earlier 89,737 was measured while the JIT took half the CPU.

## The driver

- It looked for due requests once a millisecond, and the JDK's selector rounds that up. So half a millisecond or more of a lone checkout's latency was the driver's. It now uses epoll's timers, and wakes when the request is due. This changes the figures of every version that it drives.
- `mix sell-out:5000000` had printed nothing for 145 s. It had not hung: the serial run takes 40 to 60 µs a reply, two thirds of it to show that a read changed nothing. The command now says what it is doing, and gives its figures before the check.
