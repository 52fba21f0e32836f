package baton.engine.replay;

import static java.util.stream.Collectors.toSet;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.state.StateKey;
import baton.steps.Outcome;
import baton.steps.calls.Errors;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The answers to effects that a worker of 0.3.0 aborted before they reached their entities. Its
 * parser could fail on good JSON, by what the process had read before. No replay can repeat that or
 * its message, so it is inferred from the batch's keys, which then lack the entity.
 *
 * <p>The thread that reads the log adds to it, and others ask it.
 */
final class UnparsedAnswers {
  private final Program program;
  private final List<LoggedBatch> batches;
  private final NavigableSet<Long> positions = new TreeSet<>();

  UnparsedAnswers(Program program, List<LoggedBatch> batches) {
    this.program = program;
    // Later releases name an environment. The parts of 0.2 need not name every key.
    this.batches =
        program.compiler() == CompilerRelease.V0_3_0
            ? batches.stream().filter(logged -> logged.batch().environment().isEmpty()).toList()
            : List.of();
  }

  /** 0.3.0 logged each batch as one part. */
  synchronized void findIn(BatchPart part) {
    if (batches.isEmpty()) {
      return;
    }
    Set<StateKey> used =
        part.keys().stream()
            .map(key -> new StateKey(program.entityTypes().get(key.typeNumber()).name(), key.key()))
            .collect(toSet());
    for (BatchPart.LoggedCall logged : part.calls()) {
      byte[] call = logged.call().call();
      if (InternalCall.isInternal(call)
          && InternalCall.decode(call) instanceof InternalCall.Answer answer
          && !used.contains(new StateKey(answer.typeName(), answer.key()))
          && batches.stream().anyMatch(batch -> holds(batch, logged.position()))) {
        positions.add(logged.position());
      }
    }
  }

  /** Such an answer must not commit now. Its effect stays pending, and is delivered again. */
  synchronized Outcome asItFirstRan(long position, Outcome replayed) {
    return replayed instanceof Outcome.Committed && positions.contains(position)
        ? new Outcome.Aborted(Errors.json("baton.Unsupported", "the answer could not be parsed"))
        : replayed;
  }

  /** If so, that batch's digest cannot be checked. */
  synchronized boolean hasAnyIn(LoggedBatch logged) {
    return !positions.subSet(logged.batch().firstPosition(), logged.endPosition()).isEmpty();
  }

  private static boolean holds(LoggedBatch logged, long position) {
    return logged.batch().firstPosition() <= position && position < logged.endPosition();
  }
}
