# A message that overtook the roster ended the generation

**Found by** the developer of [fleet-1](fleet-1-one-hosts-clock-sets-the-time.md), in the trace of a simulation. It was not seen on real processes.

**How it showed.** 49 simulated workers with hubs, and with no fault, began one generation after another until one was lucky. Each ended with "a message was lost". By default only clusters of over 256 workers have hubs.

**Cause.** A member tells the leader its budget as soon as it is restored. The roster comes down the tree, but that message goes through a hub, which may not have the roster yet and then dropped it.

**Fix.** A worker keeps the messages of a generation that it may yet enter (`EarlyMessages`), and takes them in when it does. To send that one message along the tree would have left the same trap for the next.

**Test.** `EvictionTest.messagesThatOvertakeTheRosterOnTheirWayToAHubEndNoGeneration`.

**Cost.** At most 8,192 small messages in memory. No format changes.
