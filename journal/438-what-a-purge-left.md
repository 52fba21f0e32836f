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
