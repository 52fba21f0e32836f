# Heavy requests wait at their origins

```sh
mvn -pl verification/conformance -am test -Dtest=LongRequestsTest
```

## The problem

A request is known to be heavy only once it has exceeded the budget on a host. It then left its origin's window, and joined a slow host's backlog, which had no bound, turns or expiry.
Fifteen seconds of overload left [over twenty minutes of work](bugs/stress-2-backlog-of-long-calls.md), and [clients that resent long reads](bugs/stress-8-resent-long-reads.md) were never answered.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Count heavy requests in the origin's window. | A backlog of them then keeps quick calls out. |
| Hold a workflow in the admission queue once it has been heavy. | The same workflow is quick for other arguments, and the first burst is in before anything is learnt. |
| The slow host refuses whatever has waited 2 s. It needs no new message. | One client's post of a hundred long calls would be refused on an idle cluster. The host knows neither clients nor who has gone. |
| **The host refers the request back to its origin, which queues it.** | It needs three messages, and so cluster version 16. |

## The rules

An origin has one `HeavyQueue` for each slow host that it uses.

- It sends what that host runs in 200 ms, by the gaps between its last results, but at least two and at most eight.
- Clients take turns. The wakes and answers of a class are one client, and are never refused.
- A client that has had no turn for a second, and is more than 2 s from the next, gets "retry". A client alone is never refused.
- A write that nobody awaits is dropped after a second, and a read after 200 ms. If it is at the slow host and has not begun, it is withdrawn.
- While there is a backlog, every other turn goes to the newest request. In a plain queue, clients that wait for less than the queue takes all give up just as their turn comes.
  So does [the one turn](bugs/cohorts-1-one-timeout-starves-long-calls.md) after a client has given up, unless the next in line has outlasted that client.
- A slow host sends what it has to say before it begins a run.

A referred request has given back its luggage, and its runs were undone. So refusing it needs no manifest.

## What is left

- The bound is for each origin. If every worker sends heavy requests to one slow host, that holds two of each, in order of arrival. They are still withdrawn once their clients have gone.
- A slow host does not give back the up to four requests that it has taken on.
- Until `baton raise-version`, an upgraded cluster has the old backlog.
