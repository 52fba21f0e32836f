# Open: more than three log nodes outlast less than a majority should

**Found by** an independent test of the core, `core-2` and `core-4`. Nothing is lost in either, and no fix has been tried.

| how it showed | cause | what a fix takes | expected to fail |
| --- | --- | --- | --- |
| With a zone of two down, one of six nodes restarted, and nothing was answered until the zone was back | A starting node may do without only one peer, and pledges exist only for three nodes | The three that run are no majority, so a record may have been committed by the two that are down, this node and one more. They must be shown to include that one, for the controllers' log and for each stream, whose third copy is in the lost zone. That is a pledge for each pair | `RejoinCheckTest` |
| Two of five nodes were stopped, and nothing was answered | Every stream has three replicas | Five replicas with three in sync, for all twelve streams, and spools that commit at three. `ReplicaCheck` and `SpoolReadings` count pairs throughout | `FiveNodesTest` |
