# A worker drains before it leaves

**To repeat it:** `mvn -pl tools/cli -am test -Dtest=RollingUpgradeTest`.

## The problem

After SIGTERM a worker refused every call while `/readyz` said 200, for 1.5 s with 48 MB of state. Reading the code showed the opposite fault too.
During any change of generation every worker said 503, though it queued calls and answered them a moment later. A load balancer that probed just then had nowhere to send.

## Options

| option | why not, or why |
| --- | --- |
| Say 503 from the signal on, and refuse calls as before | They agree, but a load balancer learns of it only some probes later |
| Serve until the handover, without a wait | With a small state that is under a second, and calls that are queued at the switch are refused |
| Wait until no call has come for a second | A quiet site has longer gaps than that |
| **Say 503, serve for a fixed time, and then hand over** | It costs each leave 10 s. That is skipped if nobody probes |

Only the last was built. While a worker drains, each response closes its connection, since a balancer of connections would otherwise keep its clients there.

The handover had a limit of 20 s in all, which a large state cannot meet. It now ends early only if the cluster has not served for that long.

## Not shown

The test's client probes for itself, 20 times a second. No real load balancer was tried.
