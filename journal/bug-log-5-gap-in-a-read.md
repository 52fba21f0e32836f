# log-5: one bit in an index made a worker skip records

**How it showed.** A broker began a fetch too late. The recovering worker dropped every manifest after the gap, and served without 17 acknowledged requests.

**Cause.** `KafkaReader` accepted the gap, and `ControlLogState` numbered records by their place in the list.

**Fix.** Both now refuse a gap. Refusing alone would leave the cluster down, so if the leader skips a record, gives damaged bytes or gives nothing,
`ReplicaClient` fetches it from whichever replica has it. A follower serves only committed records. This is also the workers' side of log-6 and log-15.

**Test.** `ControlLogTest.aGapInAReadIsNeverBelieved`, and `UntrustedBrokerTest.recordsThatADamagedIndexSkipsAreRead` on real nodes.

**Cost.** A read that no node can answer may take 4 s to fail, and not 2 s.
