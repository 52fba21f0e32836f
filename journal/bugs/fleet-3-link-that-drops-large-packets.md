# A path that dropped large packets stopped the cluster

**Found by** an independent test of many workers, `fleet-3`.

**How it showed.** The path to one of 30 workers dropped packets of over 1,400 bytes. After another worker's death a new generation began every five seconds, and none served.

**Cause.** Pings were small, and were answered. The roster was lost when TCP gave up, which ended the generation but accused nobody. A lost message did the same.

**Fix.** Pings are of full size now and then, while a link is in doubt, and in a joiner's probe, so such a path falls silent. A link that ends a second generation also accuses one of its ends.
A first port that takes no connections silences the pings too. [Page 351](../351-whoever-waits-watches.md) has the options and the wrong turns.

**Tests.** `EvictionTest.aWorkerThatOnlySmallPacketsReachIsTheOnlyOtherToGoAtAFailover`, `PeerTransportTest.aPortThatTakesNoConnectionIsUnreachableUntilItDoes`, and the `NARROW` faults of `bin/baton simulate faults --lasting` with their planted bugs.

**Cost.** A healthy worker whose connections are reset twice in a minute is left out for 10 s.

**Format.** `Ping.padding` and `Suspect.brokenLinks` are hints that older workers ignore.
