# Patience with a silent log node

```sh
mvn -pl runtime/server -am test -Dtest=LeaderReassignmentTest
```

## The problem

Any worker may ask Kafka to move streams away from a log node that misses four probes, which takes a second. Every worker then reconnects.
With [1,000 workers](551-a-thousand-workers.md) those connections made the next node miss its probes, about twenty times in two minutes.

## The options

| option | what speaks against it |
| --- | --- |
| One budget for the cluster, which each worker also charges for the moves that it sees | It bounds the moves, but changes small clusters too. A worker with a real cut would find the budget spent, and leave. |
| The factor of the other timeouts, which is one more for every 200 workers | That is 6 s for 1,000, and a worker that cannot reach the log leaves after 3 to 4 s. A failover costs more than a move. |
| **One more probe for each doubling beyond 16 workers, up to eight** | It makes a false move rarer, and does not bound their number. |

So 128 workers wait 1.75 s, and more wait 2 s. A dead node is not affected, since Kafka replaces it by itself.

**The gain is not measured.** No cluster of 1,000 has run since, and the rule has only its unit test. If the stampede returns, build the first option for large clusters.
