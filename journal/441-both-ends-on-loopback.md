# Both ends of a connection on loopback

```sh
sudo verification/known-issues/run.py stranger does_not_run_the_code
```

Nodes without certificates checked who called them, but not whom they called. Another user could take the port of a dead log node, and feed code to the workers. A log node's third port told anybody its IDs, addresses and progress.

| option | |
| --- | --- |
| a certificate by default | A Kafka listener speaks TLS or not, so 0.3.1 and this release could not run side by side. Every append would pay for TLS. It is used only where the system names no owner. |
| poll who listens at each peer's port | A stranger can bind between two polls. |
| **ask the kernel once for each new connection** | Chosen. It is two look-ups, and nothing for a request. Not timed. |

Kafka has no hook for a new connection. Wrapping a client's channel builder comes too late, since its thread connects while the constructor runs, and a broker has several such clients inside.
But every `Selector` registers a gauge in its constructor, so a metrics reporter can reach it in time (`ListenerCheck`). That leans on private fields of a pinned Kafka, and the first test above fails if they change.

The first build asked only who had accepted the connection. The tests' stranger passed, since root accepted on its listener. Now neither the listener nor the accepted socket may be a stranger's.

Root's worker could join an ordinary user's log, and so run that user's code as root. That is the same case as a taken port, so it is refused, and the rule that admitted the log's user is deleted.

## The third port

Without certificates it answers only its own user. With them, the part before the handshake could not simply go: nodes of 0.3.1 read it first, and all poll it for pledges, which saves a handshake for each poll.
It now has only the flags and the pledge. It is marked, so that a node without a certificate does not take it for an empty disk.
A node of 0.3.1 with a certificate cannot announce a new address to a newer one, so do not move log nodes during the upgrade.
