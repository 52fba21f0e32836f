# One search, from the review to the switch

    mvn -pl verification/simulator -am test -Dtest=StateSearchTest

## The problem

A deploy that edits an escaped order compares each stored value with those that its search has met ([page 161](161-walks-again.md)). But every pass of the search began with no values: a repeated review,
each step of the leader's warm-up, and the switch. So an edit that makes `compareTo` blind to case passed if `"a"` was stored before the review and `"B"` after it.

Four simulated deploys showed it, with a stand-in for the check that objects only to a pair of an earlier and a later entity. All four were accepted.

## The options

| | result |
| --- | --- |
| The leader refuses any such value that is written after the review | A busy cluster could never deploy an edit that keeps the order. |
| The leader searches the whole state again | Joins and leaves wait meanwhile, so it has 20 s, and a large state is refused. |
| The review puts its values in the logged jar | Users' data would lie where no purge reaches it. |
| The review names the chunks that hold them | With distinct values in most chunks, that is the whole state again. |
| The worker that reviewed goes on searching, and the leader asks it at the switch | We chose it. Nothing is read twice. |

Only the last was built. All four deploys are now refused.

So was that edit of `compareTo`, at the switch, on three real workers with a snapshot every 30 s and about 100 writes a second. Three edits that keep the order then passed, one through each worker.
No call failed. In that one run, on three cores, the slowest call took 0.48 s during the refused deploy, and 0.19 to 0.28 s during the others.

## The rule

The code changes at a snapshot only if one check has passed the whole state up to that snapshot. Any other answer, or silence for `silenceMillis`, keeps the old code.
A repeated review goes on with its check only if it gave the same jar, and otherwise begins again.

## What it costs

The pause of such a deploy gains one round trip between two workers, which we did not measure. The switch reads the same deltas as before. Other deploys ask nobody.

The deploy no longer takes effect if the reviewing worker dies before the switch. A class that is first stored during the review makes it read the whole state again.
A value stays in the check after its entity has dropped it, which can only refuse more.
