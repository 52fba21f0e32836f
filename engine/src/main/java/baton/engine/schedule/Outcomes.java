package baton.engine.schedule;

import baton.steps.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** What the scheduler needs to know about how a visit ended. */
final class Outcomes {
  static final Outcome CONDEMNED =
      new Outcome.Aborted(
          "{\"type\":\"baton.LimitExceeded\",\"message\":\"aborted by an operator\"}"
              .getBytes(StandardCharsets.UTF_8));

  private Outcomes() {}

  /** Whether the other workers would do just as they did before. */
  static boolean saysTheSame(Outcome before, Outcome now) {
    return switch (now) {
      case Outcome.Call call ->
          before instanceof Outcome.Call old
              && old.type().number() == call.type().number()
              && old.key().equals(call.key())
              && Arrays.equals(old.message(), call.message());
      case Outcome.Return answer ->
          before instanceof Outcome.Return old && Arrays.equals(old.message(), answer.message());
      default -> before != null && before.getClass() == now.getClass();
    };
  }

  /** The input of the next visit, or null if the chain ends here. */
  static Visit.Input nextInput(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Call call -> new Visit.Call(call.type(), call.key(), call.message());
      case Outcome.Return answer -> new Visit.Return(answer.message());
      default -> null;
    };
  }

  static int sizeBytes(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Call call -> call.message().length;
      case Outcome.Return answer -> answer.message().length;
      case Outcome.Committed committed -> committed.resultJson().length;
      case Outcome.Aborted aborted -> aborted.errorJson().length;
      case Outcome.Stranded _ -> 0;
    };
  }
}
