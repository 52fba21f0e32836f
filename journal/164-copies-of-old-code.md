# Copies of the code that 0.2 logged

```sh
mvn -pl runtime/log-node -am test -Dtest=TopicOnKafkaTest
```

**The problem.** 0.2 dated its records 1970. On a Kafka that is not Baton's, a retention time [expired a closed segment of its code](154-attempts-on-the-log.md#what-is-left), and backups then failed.

| option | why or why not |
| --- | --- |
| Append the code again, and name the copies in a new roster | Deploys, traces and caches all know code by its offsets, so the move would look like a deploy to each. Older snapshots would still name the originals. |
| Let a worker that still has the jar append it after the loss | A worker has only the present jar, and only until it restarts. Backups need every ancestor. |
| Copies that carry the original's offset as Kafka's key | A reader would have to scan the stream, which by then has 64 MB or more. |
| **Copies, and then one record that lists them** | Nothing outside `KafkaLog` changes. |

Only the last was built. The list is dated one millisecond after all other records, so Kafka's own index of dates finds it, and its presence says that the work is done.
A leader that dies half-way leaves some spare copies, and the next begins again. A reader looks for the list only after a read has failed.

**The cost** is the code of 0.2 once more, also on Baton's own log nodes, where nothing could expire. One rule seemed better than asking whose Kafka it is.
