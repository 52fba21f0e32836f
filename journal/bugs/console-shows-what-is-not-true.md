# The console showed what was not true

An independent test of the console in Chromium found these. It left no scripts.

| how it showed | cause | fix |
| --- | --- | --- |
| 100 requests a second showed as 200 | `requests_ordered` counts positions, and each deferred try takes one | the sum of the workers' rates of answers. The dashboard and the alerts never used that counter |
| "No effect is waiting" while the log was down, and on a new page | a missing report counted as an empty one, and so did that of a worker with no dispatcher | the status has `hasAllReports`. Without it, the effects, hottest objects and deferrals say "Unknown", and `baton status` says so too. The backlog's gauges are NaN on a worker that does not serve |
| "12 of 12" with two log nodes dead | it takes a majority to shrink the in-sync set | `hasCurrentCounts`, for the console, `baton status` and the gauges |
| a space in the arguments of a retry bought twice | the ID went by the arguments' text | a call in doubt keeps its ID through any edit. Ignoring white space was not enough: a typo and its correction would still make a new ID |
| a stored reply looked new | nothing marked it | the page says when the call ran, and that a repeated reply is the first |
| a long loop "waited for" a free object | a heavy call's time includes its runs, and its object may be just the one that it came for | the page says so. A host does not measure the two apart |
| a decline was below its box | 144 pixels | most of the window's height |
| a deploy chose another workflow | a `select` falls back to its first option | nothing is chosen, in all four lists |
| `20.00` as `20`, a dead link on `$IndexNode`, a forgotten abort left open, a cluster taken for `baton dev`, and a 404 at `/console/` | each an oversight | as one would expect |

**Tests.** `ConsoleTest`, `ConsoleOutageTest` and `ClusterStatusTest.saysWhatAnOutageOfTheLogHides`.

**Format.** `LoadPoller.Answer` has two more hints, tags 8 and 9, which 0.3.0 ignores.

**Costs.** The cluster's throughput is blank while a member runs 0.3.0, and beyond the 256 members that are polled. After a lost reply, a different call needs a press of New call.
