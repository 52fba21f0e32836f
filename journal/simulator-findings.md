# What the fault simulator found

The protocol was written in one go and the simulator straight after. It has found no wrong answer and
no lost request. It found three bugs, two of them hangs, in its first 12,000 seeds. Seed numbers are
those of the time; the simulator has changed since.

1. **A manifest vouched for a batch that did not exist** (3 of the first 300 seeds). Each manifest carried the
   digest of everything that the leader had settled. Since batches do not wait for the log, that could
   include a *later* batch, which a crash then discarded. The next leader waited for ever for its replay to
   reach that position. Had other requests taken those positions first, it would instead have stopped the
   cluster for a replay that "differed". A manifest now carries a digest only up to its own end.
2. **An evicted worker could never return** (3 of 10,000). It went on restoring towards the last snapshot
   that it had heard of, which had been trimmed meanwhile. Failing to read the log marked it unfit to join,
   so it never heard of a newer one. An outsider now wants nothing until a leader tells it what to fetch.
3. **A busy worker evicted a healthy one** (3 of 10,000), once the leader. Round trips were timed by the real
   clock, so the observer's own stall was charged to whichever link had a ping out. They are now timed by the
   clock that stops while the observer is stalled.

One more came from reading the transport's design. It answers a copy of each ping on a second connection,
so a pong did not prove that earlier messages had arrived, and a lost last message would have hung a batch.
The worker's own thread now confirms messages, and the simulator loses pings in just that way.

## Can it fail?

We planted one bug at a time in the engine, and ran 300 seeds of a hand-written program on each.

MUTATIONS
