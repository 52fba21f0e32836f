# A deploy did not name the code that it replaced

**Found by** independent tests of the guards and from a user's side: `guards-8`, `guards-9` and `user-5`.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `guards-8` | A worker that had been paused said that every worker ran the old code already. | It went by its own roster. | "Already" waits for a look-up in a batch, under the same code. Otherwise it is a 503. |
| `guards-9` | A deploy that was abandoned at a paused worker later replaced a newer one. | It took whatever ran by then, and hanging up cancelled nothing. | `baton deploy` names the code of its preview. And no switch is asked for while nobody waits. |
| `user-5` | `--drop-wait` with unchanged code succeeded, and cancelled nothing. | An equal hash skipped the review. | A deploy that drops anything is reviewed, unless it names earlier code and so is a retry. |

Ending a deploy as soon as its caller hangs up was rejected. Behind a proxy with a timeout, a long review would then never end, since each retry joins the one under way.

**Tests.** Three of `BehaviourTest`, one of `StaleAnswersTest`, and the three on real processes that showed these bugs.

**What is left.** A post without `replaces` can still land late, if a proxy keeps its connection open after its client has gone.

**Cost.** One look-up for each "already", which a cluster that runs no batches cannot give. A client that half closes its connection after posting a deploy is refused. No packet or record changes.
