# The successor of a killed controller halted

**How it showed.** log-3: in a few of a hundred deaths of the controller, the next one stopped with `its controller-changes has failed`. With two nodes down, nobody was served.

**Cause.** A new controller fences its silent predecessor, to save a second. Kafka calls itself active a moment before it can take that heartbeat, and throws. Any
exception in any of the node's threads halted it.

**Fix.** That refusal is caught. Threads on which no record depends now log a failure and go on (`Watches.repeated`).

**Test.** `WatchesTest`. At 0823a06c we also killed the controller a hundred times in a row, with three log nodes, a worker and two busy loops on four cores, and restarted it each time.
No other node stopped, and all 9,123 acknowledged requests were there at the end.
