# Workers went on appending after the topic's settings had become unsafe

**How it showed.** By reading. With `min.insync.replicas` lowered to 1 under running workers, they would acknowledge what only one disk had.

**Cause.** A worker checked the settings only as it started.

**Fix.** One that appends reads them every two seconds (`TopicWatch`). While they are unsafe it says so and appends nothing, as if the log were down, and it goes on by itself once they are mended.
If it gets no answer, the last one stands.

**Test.** `LogNodeTest.aWorkerCopesWithChangedSettingsAndWrongClocks`.

**Cost.** One more connection from each worker. An append cannot depend on a setting, so a change goes unseen for those two seconds. Nor can a worker keep Kafka from deleting records once it has been given a retention.
