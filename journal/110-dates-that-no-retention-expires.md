# Dates that no retention time expires

```sh
mvn -pl runtime/log-node -am test -Dtest=TopicOnKafkaTest
```

**The problem.** Every record was dated 1970, so that no broker would refuse it for a worker's wrong clock, and so that only a purge's dated record would begin a segment.
Kafka ages a segment by its latest date. When the topic's `retention.ms=-1` was removed, the brokers' seven days applied, and all 1,816 control records were gone in four seconds.

| option | under a retention time | what else it needs |
| --- | --- | --- |
| true dates | The code's stream is written once. So a cluster that is older than the retention time still loses its code at once. | `segment.ms` must be long, and a purge must shorten it for a moment. Replicas learn of that at different times, and a crash leaves a segment a second. |
| dates rounded to the hour | the same | A worker whose clock is an hour ahead is refused by Kafka 4's default. |
| no date (-1) | Kafka goes by the file's time: the same. | Segments then begin by the clock, one a second. |
| **one date, in the year 9000** | Nothing expires. In the test, `retention.ms=1` deletes nothing, while a topic of 1970 beside it is emptied. | `message.timestamp.after.max.ms` must be unlimited. |

Only the last was built; the others were judged from how Kafka rolls and expires segments. My first plan was true dates, until I asked what happens to the code after a week.
A purge works as before, with a date two seconds past the latest.

**Records that are already dated 1970.** One new record in a segment saves all of it, but with `segment.ms=1000` that record would begin another segment. So the first worker sets `segment.ms` to unlimited
in the same change that allows late dates. Once a leader serves, it appends a mark to each stream and sets 1,000 again. The topic's own setting says which step is due, so a crash repeats it.
The marks wait for a leader because a record in a log that has gone back could outrank a whole copy.

**What stays exposed** on a Kafka that is not Baton's: [old code in segments of 0.2 that were already closed](154-attempts-on-the-log.md), and any limit on bytes or compaction.
Baton's log nodes have `log.retention.ms=-1`, and `RetentionPolicy` refuses all three changes.

**Not run:** any Kafka but 4.4, and a topic that workers may not alter.
