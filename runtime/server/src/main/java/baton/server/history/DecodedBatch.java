package baton.server.history;

import baton.abi.EntityType;
import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A logged batch, decoded. The types are those of the code that ran it. */
record DecodedBatch(LoggedBatch logged, List<BatchPart> parts, List<EntityType> types) {
  /** Its parts must be inline. */
  static DecodedBatch of(LoggedBatch logged, Program program) {
    return new DecodedBatch(
        logged,
        logged.parts().stream()
            .map(part -> BatchPart.decode(((Payload.InlinePayload) part).bytes()))
            .toList(),
        program.entityTypes());
  }

  /** Those that took effect, in order. */
  List<BatchPart.LoggedCall> calls() {
    return BatchPart.effectiveCalls(parts);
  }

  /** Visits every entity that they entered. */
  void forEachUsed(Consumer<StateKey> visitor) {
    parts.forEach(part -> part.keys().forEach(key -> visitor.accept(nameOf(key))));
  }

  /** Whether they may have changed any such entity. */
  boolean writesAny(Predicate<StateKey> test) {
    boolean marksReads = logged.runner() != LoggedBatch.UNKNOWN_RUNNER;
    for (BatchPart part : parts) {
      for (BatchPart.LoggedKey key : part.keys()) {
        if (!(marksReads && key.group() == BatchPart.ONLY_READ) && test.test(nameOf(key))) {
          return true;
        }
      }
    }
    return false;
  }

  private StateKey nameOf(BatchPart.LoggedKey key) {
    return new StateKey(types.get(key.typeNumber()).name(), key.key());
  }
}
