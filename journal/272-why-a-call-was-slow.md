# Why a call was slow

**To repeat it:** `ConsoleTest`, `SpansTest`, and `LongRequestsTest.aSlowRequestsReplySaysWhatItWaitedFor`.

## The problem

An operator saw one latency for all workflows, and a span had a length but no parts. Neither said which object a call had waited for.

## The options

Only the last was built, and its cost on the main job was not measured.

| option | why not, or why |
| --- | --- |
| A span from each worker that a request visits | Every traveller would carry a context, and the workers' clocks would have to agree. Nobody knows beforehand which call will be slow |
| Hosts keep their slow requests, and the console asks them | The span has ended by then, and two records would have to be joined |
| **The reply carries three readings of its origin's clock, and its host's note** | It costs each call two small objects, and one byte in its result. A host writes names only for a heavy request, or after 50 ms |

The console keeps each workflow's slowest call, and not all above a threshold. So it needs no setting, its memory is bounded by the application, and a busy workflow cannot push out a rare one.

## What it does not say

- A host names a workflow only if it ran that request itself. If a slow host elsewhere holds the object, only the object is named.
- A request that moves to another host starts a new note, and a wait in a busy host's mailbox is in none. Both still count under "run".
- It is the view of one worker, like the chart of latency beside it.

## Also found

The manual said that a read which throws is listed among the aborts, and the list could hold one, but nothing put it there.
Clicks were lost because rows were rebuilt between the press and the release. Freezing a table under the pointer would show old figures, so it stays only during a press.
