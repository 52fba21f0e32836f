# Workers refused the right log when it came back

An independent test of [the fix for seen losses](bug-lognode-3-4-a-seen-loss-was-forgotten.md) found it: `losses-1`. That fix caused it, and 0.3.0 passes.

**How it showed.** The log nodes started on old copies under three workers. The leader saw the loss and objected, and the other two waited. The operator brought the right folders back, as the manual says.
The two then said `The log has lost acknowledged records`, and objected in the right log. Nothing was missing, and nothing was served.

**Cause.** Both had claimed the lead in the old copies. The right log lacks those claims, and a running process takes the lack of any record that it knew for a loss.

**Fix.** A process that has accepted the log stops when it finds an objection for a loss, as a serving leader already did. Started again, it waits without appending anything, and notes no loss until it has accepted a log.

We considered letting it wait, and ignoring losses while an objection stands. But it could read the right log's empty objections a moment before it missed its claim. It would also have held a state that it read from the wrong copy.

**Test.** `WitnessTest.aWorkerThatHasUsedTheLogStopsAtAnObjectionAndServesOnceTheRightLogIsBack`.

**Cost.** After a loss each worker must be started again. No format changes.

**What is left** was not staged on real nodes. Workers find the objection one after another, each as it wins a claim, so one may still run if the right log returns within seconds. So may one that had claimed in an old copy before a *starting* worker objected to it.
Such a worker objects in the right log until its `store` is deleted, and so does a witness whose objection the wrong copy never took (`WitnessTest.knownIssueItRefusesTheRightLog...`). Nothing is lost by that.
