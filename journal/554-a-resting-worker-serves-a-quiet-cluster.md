# A resting worker serves a quiet cluster

CI failed in `OutdatedCodeTest`. A call tried for 15 s and reported "this worker is not serving", where it should have said that the code is outdated.

**Cause.** One of the two workers was [resting](493-a-slow-worker-rests.md). We stopped one worker for 20 to 200 ms at random, on crowded cores, and three runs of four failed with the same message. Each had a rest in its logs, for pauses.
Three things met:

- A resting worker refused every call, for 20 s or more, although the cluster was idle. A crowded machine supplies the 150 ms of pauses that begin a rest.
- A worker checked its room before its code, so it gave the less useful reason.
- The client reported only its last attempt. That attempt may also begin a few milliseconds before the deadline, and end in a timeout.

The first is the serious one. Anybody who knows one worker's URL, as most of our tests and `baton call` by default do, lost the cluster for 20 s, then 80 s, then 320 s.

| option | verdict |
| --- | --- |
| A large `slownessMillis` in the tests | It would hide the outage and leave it to users. It also lengthens the bans on joining. |
| No rest in a quiet cluster | A slow leader delays every request at any load, and the other signals would still refuse calls. |
| A resting worker takes a trickle of calls | In a sale, clients would keep returning to it. |
| **It refuses calls only while the cluster is busy** | Chosen. The engine always took them, and the simulator's clients always sent them to any worker. |

Busy means `busyPerSecond`, 5,000, as for the length of a rest. `/readyz` gives 503 throughout, so a load balancer still moves away. `baton cluster up` no longer waits for a rest to end.

**Cost.** Below that rate, a client with a list of URLs keeps sending its share to the slow worker, and those calls wait for its pauses. We have not measured that.

A refusal now names outdated code first, and then a rest. The Java client reports a worker's last refusal beside a later failure. The TypeScript client still reports only its last attempt.
