package baton.server.rehearsal;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import baton.engine.cluster.storage.Chunk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What each round of a rehearsal runs, and the entities that its cluster begins with. */
record LoadScript(List<Chunk> state, List<ScriptedCall> calls) {
  Map<String, Long> countsByWorkflow() {
    return calls.stream().collect(groupingBy(ScriptedCall::workflow, TreeMap::new, counting()));
  }
}
