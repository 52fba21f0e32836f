# 438. What a purge left

```sh
sudo verification/known-issues/run.py before_a_restore_is_deleted left_an_index_under_0_3_0
mvn -pl runtime/server -am test -Dtest=SupersededLogTest
```

## The topic from before a restore

A purge could have deleted every topic that its cluster was restored from. But a copy for staging is such a restore too, and its purge would delete production whenever that was stopped. So an operator names the topic, and `baton delete-topic` still refuses unless:

- the two share their secret key, and the present cluster is the later restore;
- that has had a worker, and all its replicas are in sync;
- the old log has no request that the restore left out, or else `--discard` is given and none is dated after the restore;
- nobody answers a probe in it, or claims it, for ten seconds.

Only the exception under `--discard` rests on clocks. The topic is deleted by its ID, so a new one of that name stays.

## Fences from 0.3.0

A fence must lie between two children, so it cannot be mended from one node's bytes, as a dropped field is. Code that uses an index now has a hidden workflow that renews one node's fences, and a purge calls it on every inner node. It is an ordinary logged transaction.
Each process does that once, and not at all if the cluster has only ever run one jar of 0.3.1 or later. An older jar lacks the workflow, so the purge asks for a deploy.

## Appends that a proxy holds

A worker [resets its connections](bugs/desk-2-late-appends-after-a-purge.md) as it ends, but a proxy keeps what it has taken, and may deliver it minutes later.

| option | |
| --- | --- |
| Wait after each restart | A proxy's patience has no bound. |
| Kafka's transactional producers, which fence older ones | They need a coordinator and a compacted topic, and a worker that never returns is never fenced. |
| A short `connections.max.idle.ms`, or keep-alives | The first makes every idle worker connect anew at a failover. The second misses a proxy that is paused. |
| **The purge has each log node close its broker's connections** | Kept (`ClientConnections`). A client sends no append before the broker has answered on that connection, so a proxy can deliver one nowhere else. |

Live clients and followers connect again. The request goes to the third port, under its guard. Another Kafka has no such request, which the manual says. `TopicOnKafkaTest` shows that the connection ends; no test runs a real proxy.
