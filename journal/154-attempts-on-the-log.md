# Attempts to break the rules for the log

```sh
mvn -pl tools/cli,runtime/log-node -am test -Dtest='ExpirableRecordsTest,TopicOnKafkaTest,InitTest,BackupHistoryTest,KeptSettingsTest'
```

A reader who had written none of it tried the rules on [dates](110-dates-that-no-retention-expires.md), [founding](111-only-init-founds-a-cluster.md), the lone clock and [the formats](130-formats-that-can-grow.md).
"Plain Kafka" is three brokers of 4.4 with their own defaults, but for quicker checks of retention.

## What broke

| attempt | what happened | the rule now |
| --- | --- | --- |
| A topic of 0.2.1 with closed segments on a plain Kafka, the upgrade, and then `retention.ms=1000` | The base was deleted, and a worker on an empty disk never served. | A leader writes a base while the state rests on records from before the first of the usual date. The same run then served everything. |
| `cluster up --log-only`, a restore that fails, and `cluster up`, as in the manual's recipe | It founds an empty cluster. | Nothing is founded after `--log-only`. |
| `init` while a restore is still copying the state | The restore wrote its first control record last of all, so the log passed for empty. | It writes that record before the state. |
| A new folder with `--log` and a mistyped topic | It founded a second cluster. | `cluster up` creates no topic beside another of Baton's. |
| `init --log log0,log1,log2`, or `--log` with a cluster's folder | It wrote a local folder, and said that workers could serve. | Both are refused, also by `restore`. |
| `cluster up` on a folder of 0.2.1 | It forgot `--workers`, `--port`, `--zone` and `--first-worker`, so a second host took the first's names. | It reads them from the listing. |
| A worker that cannot reach the third ports of Baton's log nodes, as under 0.2's network policy | It could not create the topic for their clocks. Kafka applies the policy on changes to a new topic too, and that one had a retention time. | That topic takes the brokers' retention time. On Baton's log nodes it then grows by a record for each node every two seconds, while a leader is alone. |

The first was reproduced on real processes, and the last came to light through a test's unsafe topic. The others were found by reading. Each has a test.

**Which base.** Kafka gives the offset of the first record dated in the year 9000, and a base knows where it begins, so nothing is stored and a crash repeats the step.
A whole purge would also remove the old records, but it takes history from the feed and from a backup that lags. So would a second base. One base takes only what any base does.

**Why `cluster up --log` still founds at all.** With a log elsewhere the folder is only a cache, so a new one proves little. But the manual's recipe for many hosts has no other step, and must keep working.
If both the folder and the log are lost, it still cannot tell that from a first start.

## What is left

Old code is needed for as long as the cluster lives: by backups, by the review of deploys, and for late retries. If it lies in a closed segment of 0.2, a retention time still expires it, and backups then fail.
We saw that. Writing it anew would give every ancestor another address, which only a new roster can do, and we did not build that. A restore into a new topic does it.

## What held

| attempt, on Baton's log nodes | what happened |
| --- | --- |
| Three `init` at once, 8 s before the log started | One founded, and two refused. |
| A lone worker a year ahead: in a new cluster, at a restart, and by a jump | The time was right to 0.1 s. |
| The same a year behind | The time stood still until the clock was mended. |
| An outage of a year, on every clock | The time was a year later. |
| A retention time on the brokers; the topic's override removed | The first was refused, and the second deleted nothing. |
| `LogAppendTime` set under a running worker | Appends stopped, and went on once it was undone. |
| All log folders emptied under a running worker | It answered 503, and stopped once a cluster was founded there. A new worker waited until then. |
| A worker with a mistyped topic | It waited, and created none. |
| `purgeSeconds=12` on an upgraded cluster of 0.2.1 | An overwritten value had left every file after 38 s. |
| `cluster up` killed after 1.5 s and 4 s, and run again | It served. With its nodes' folders and listing deleted, it founded nothing. |
| 0.2.1 started on the upgraded folder | It stopped, with an obscure message, and the cluster then served again. |
| `dev` without its log, with an emptied one, and without its store | It refused the first two, and rebuilt the store. |

A plain Kafka gave the same for the races, the lone clock, `LogAppendTime` and the mistyped topic. There `log.retention.ms=1` on the brokers, with no override, deleted nothing, and `baton purge` still erased a value.

Twelve fixes were then taken out. Eleven failed their tests. Nothing tested that `dev` founds no cluster beside a store that holds one, and now a test does.

**Only read:** log nodes with mending off, the start after `trust-disk`, and the cluster version, which has no second value to run. Their tests fail without the fix.
**Not tried:** any Kafka but 4.4, and a topic that workers may not alter or describe.

