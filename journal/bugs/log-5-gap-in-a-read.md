# log-5: one bit in an index made a worker skip records

**How it showed.** A broker began a fetch too late. The recovering worker dropped every manifest after the gap, and served without 17 acknowledged requests.

**Cause.** `KafkaReader` accepted the gap, and `ControlLogState` numbered records by their place in the list.

**Fix.** Both now refuse a gap. Refusing alone would leave the cluster down, so if the leader skips a record, gives damaged bytes or gives nothing,
`ReplicaClient` fetches it from whichever replica has it. A follower serves only committed records. This is also the workers' side of log-6 and log-15.

**Test.** `ControlLogTest.aGapInAReadIsNeverBelieved`, and `UntrustedBrokerTest.recordsThatADamagedIndexSkipsAreRead` on real nodes.

**Cost.** A read that no node can answer may take 4 s to fail, and not 2 s.

## A wrong base offset

A batch's checksum leaves out its base offset. With the lowest bit of that flipped in the leader's file, a read of the control stream from offset 1 gave record 0 in its place, and no gap showed:
Kafka's consumer skips the true record as one that it has already given. Other streams are read by references that hold checksums, so such a read of them failed.

`BaseOffsets` now sees each answer before the consumer does. It believes the first batch if the next one begins where that ends, and cuts the answer where the chain breaks. Otherwise the other replicas are asked.
A batch that comes alone is believed if it is a single record, and the stream's last. Any other needs a second replica to agree.

At first a single record that ended its file was believed too, since the broker would have met the true one before it. It does not: it stops at the batch whose base offset is the wanted one.
The test on real nodes showed that in a run where the producer happened to send the last record alone, and `BaseOffsetsTest` now has the case. So a worker that reaches only the leader waits at the last batch of an older file.

At first the consumer kept an answer that was not believed, and failed every later read of that stream by it. So after one large record in a healthy control stream, those reads all went to the replicas,
and one from a trimmed offset failed. Such an answer is now emptied, which makes the consumer drop it (`UntrustedBrokerTest.anAnswerThatCannotBeCheckedSpoilsNoLaterRead`).

At first two coincidences passed, and both gave wrong records on real nodes: a file's last batch of several records, shifted so that it ends exactly where the stream does, and a lone batch that no other replica could give.
Neither is believed now (`UntrustedBrokerTest.nobodyTakesOneReplicasWord...`). The stream's last record still needs no second replica, or a worker that can reach only the leader would stop: the broker picks the file by its name, and that record ends it.
The cost is that a read waits until two replicas give a file's last batch, or a batch of several records at the end of the control stream. Those are rare, since a leader appends one record at a time.
At the stream's end that took about 200 ms, with a node down or frozen too. At first such a batch could never be read from a topic that had been reduced to one replica.
Workers refuse that topic, but a backup may have to read it, so its replica is believed (`UntrustedBrokerTest.theOnlyReplicaNeedsNoSecond`).

A follower that was catching up also copied such a batch, if it came last in an answer, since Kafka allows gaps. The next batch then followed it in that copy, and would have confirmed it to any reader.
Followers now refuse an answer that leaves a gap, and ask again, as they do after a wrong checksum (`TruncationGuard`, `UntrustedBrokerTest.aFollowerDoesNotCopy...`). The same holds if the leader's index skips records.

`UntrustedBrokerTest.aWrongBaseOffsetPassesNoRecordOffAsAnother` on real nodes, and `BaseOffsetsTest`. The guard reaches into the consumer by reflection, so an override of `group.protocol` no longer applies.
