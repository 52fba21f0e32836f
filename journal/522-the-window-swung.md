# The admission window swung

## The problem

Overloaded, a cluster's seconds alternated, as in 307, 227, 374, 284, 339 and 254 thousand sales. We suspected the collector and the snapshots, and neither matched the dips.
The sum of the origins' windows did: it swung between 40,000 and 95,000, with a period of two seconds. A driver with only 30,000 in flight saw no swing.

[The window](193-admission-by-time.md) is what the finished requests' rate gets through in 200 ms. Three requests in ten queue at one host. While that queue grows, mostly the other seven finish, so the rate seems high. While it drains, the rate seems low.

## The options

A model with one queue and a step of a millisecond swung in the same way. `AdmissionWindowTest` has it now.

| | in the model |
| --- | --- |
| A target of 100 ms | Settles. But [that once held 16 machines to 265,000](258-urgent-traffic.md) |
| Growth of a quarter each second, once waits are long | A sawtooth |
| A moving average of the limit, over one or two seconds | Settles after five or six seconds |
| The square root of the change that the rate asks for | Settles if three in ten queue, and not if two do |
| **The cube root, once one request in a hundred is late** | Settles within two seconds, and within six if two in ten queue. A cluster that is not late keeps the old rule |
| Weighting each request by its wait | Not tried. A few slow requests would close the window on the quick ones |

A limit that is four times too wide still falls at once. If only one request in ten queues, every one of these that was tried there still swings.

## The result

Ten workers on 32 quiet cores, with 560,000 offered, in two stages of one run, in thousands a second:

| | each second | mean |
| --- | --- | --- |
| damped | 252, 293, 257, 266, 274 | 268 |
| as before | 202, 346, 202, 303, 181 | 247 |

We had hoped for the good seconds' rate, a fifth more. But the hot thread was full in the bad seconds too, so the swing had mostly moved cold sales from one second to another.
