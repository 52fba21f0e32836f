# Workers went on with one replica

**Found by** an independent test on a Kafka of one's own, `disks-3`.

**How it showed.** After a reassignment to one replica, calls were acknowledged with one copy on disk. A worker that started refused that topic.

**Cause.** The running check read the topic's settings, and not its replicas. Kafka lowers `min.insync.replicas` to the number that there are.

**Fix.** Both checks are now the same function.

**Tests.** `TopicOnKafkaTest.onAKafkaWithItsUsualDefaults`.

**Cost.** One more request every two seconds from each worker.
