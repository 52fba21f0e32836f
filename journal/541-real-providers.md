# Real providers

## The problem

A marketplace that was built from the manual needed a proxy for its payment provider, and a gateway for that provider's webhooks. An effect was a JSON post to a fixed URL, so a form body and `/charges/{id}/capture` could not be sent.
Adding a receiver meant restarting every worker, which took 24 s without answers. A deploy did not say that an effect had nowhere to go, and a release that had added one could not be rolled back.

## An effect's own request

| question | options | choice, and why |
| --- | --- | --- |
| How is a path written? | One string. A template with holes. Or an argument for each segment | Segments. With a string, `"/charges/" + id` lets a user's `../` through, and a template can still be concatenated. A slash in a segment is encoded, so that mistake fails in the first trial. The cost is that a path cannot end in a slash |
| Code or an annotation? | `@Http(path = "/charges/{id}")`. Or a method | A method. A provider's names are not Java's, and a form has optional and repeated fields |
| Where does the method live? | In `Effect`. Or in a new interface | `HttpEffect`. A new method of `Effect` would break each record that has a component `request` |
| When is it called? | At each delivery. Or by `send` | By `send`, and the text is stored after the effect's JSON. So no deploy changes what is delivered, and a value that cannot be sent aborts the request instead of failing for ever |
| Where is it encoded? | In the application's compiled code. Or by the runtime | `Http` only collects texts, and is compiled into the jar, so it is metered and undone like any value. `HttpText` encodes, for plain and compiled code alike |

A jar with no `HttpEffect` has the same `send` as before.

## Receivers in the log

| option | why not |
| --- | --- |
| A hidden entity | Every worker would poll it, which takes positions in an idle cluster. A restored copy would have it, and charge real cards |
| A resource of the deployed jar | A change would wait for a migration's sweep, and add an ancestor |
| A control entry of its own, as the quarantine has | It needs a broadcast, and queues and permits would have to follow a change within a generation |
| **A field of the roster** | Chosen. A change is a planned generation, like a rise of the version. Everything that paces effects already begins anew then, and a restore begins with no roster |

The log holds the path of each file of secrets, and a worker reads the file again after a second. The command refuses a URL with a query.

**A copy of a folder** would now have sent effects, which [an earlier fix](bugs/operator-1-copy-of-a-folder-sent-effects.md) had stopped. The first idea was for each worker to know its own folder by its inode. But a worker that comes back on an old copy of its disk is an ordinary fault, and its share of the effects would have waited for an operator. So only `cluster up` and `dev` note a copy, since their folders hold the log. Their workers ignore the receivers that were set before that time.

## Webhooks

The operator names the workflow, so the compiler needs no annotation, and the URL outlasts a renaming.

One request ID for each webhook was the obvious design, and it loses events. A webhook may come before the answer to its own payment, and throw. The ID then keeps that abort, and every later delivery gets it again.
So a webhook has a sequence of IDs. A delivery looks them up in turn, and takes the first that has not aborted. An abort is final, so at most one commits. That costs one look-up before each call.

What makes two deliveries one must be signed. GitHub's delivery ID is not, so its body counts. Stripe's bodies differ between deliveries, so their `id` counts. The IDs are dated in the year 9999, since deliveries share no time and a cluster may take only dated IDs.

## Rolling back

A pending effect is stored as an object, so the kinds that were ever stored show whether one was sent. The review had refused without looking.
Such a release usually also adds `implements Sender`, and the kinds cannot show which class holds an effect. The deploy now searches the state for that, by the summary at the end of each entity's bytes.

## What failed

- Every signature was wrong at first. A request's headers are cleared once its head is admitted, to bound memory. That had also hidden `Baton-Exact` from watches, unnoticed. A route now names the few headers that it keeps.

## Limits

- A stranger can send a body to a webhook's route before its signature can be checked, and so take memory for as long as a slow body is allowed. A name that is not set is refused before its body.
- A worker cannot tell an image of the log nodes' folders from the original.
- The simulators do not change receivers. `CardSaleTest` does on real processes, with a kill and a restart.
