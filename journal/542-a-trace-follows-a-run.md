# A trace follows a run

A payment took 2.4 s, of which its provider took 2, and its trace showed 74 ms. The charge was sent after a wait, by a wake, and a wake has no caller.

| option | for | against |
| --- | --- | --- |
| Log the context with the call, and store it in the run | Exact, and it outlasts any wait or restart | A trace becomes state. The context would enter every continuation, the digests, the serial judge and purges, for something that is best effort everywhere else |
| Have the owner note the position of each write to a run | Exact | The owner may hear of the write before the context, so it must remember every write. That is on the hot path of all runs, sampled or not |
| **Keep the context under each key that the call named** | It needs nothing of the engine, and every worker has it, so it outlasts a kill | It misses a run whose key is derived, as `"order-" + id` is. It is forgotten after 50,000 other keys |

The third was built. A call names its request ID, its target, and its first eight strings. Numbers are left out, or an amount of 5,000 cents would take over the trace of order 5000.

Only runs are followed, since an entity with a repeating timer would stay in one trace for good. A run may loop too, so a context serves 100 stretches.

The span of a stretch marks the moment when its worker had the result, and has no length. What a reader wants is the gaps between them, and the deliveries.

At the limit of 200 sampled calls a second on each of ten workers, with two keys each, a context lasts 12 s. At one call in a thousand of 200,000 a second, it lasts two minutes. Longer waits need the first option.
