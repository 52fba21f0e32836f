package baton.compiler.runs;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import java.util.Arrays;

/** The four methods of a run that wait. */
enum WaitKind {
  SLEEP("sleep(name, time)", "sleep(Ljava/lang/String;Ljava/time/Duration;)V"),
  CONDITION(
      "await(name, condition)", "await(Ljava/lang/String;Ljava/util/function/BooleanSupplier;)V"),
  DEADLINE(
      "await(name, deadline, condition)",
      "await(Ljava/lang/String;Ljava/time/Instant;Ljava/util/function/BooleanSupplier;)Z"),
  ANSWER(
      "await(name, answer)", "await(Ljava/lang/String;L" + OptIns.ANSWER + ";)Ljava/lang/Object;");

  /** Jars have this text, and deploys compare it, so it cannot change. */
  final String display;

  private final String nameAndDescriptor;

  WaitKind(String display, String nameAndDescriptor) {
    this.display = display;
    this.nameAndDescriptor = nameAndDescriptor;
  }

  /** Null if the call is not of a wait. */
  static WaitKind of(CallTarget call, Hierarchy hierarchy) {
    return Arrays.stream(values())
        .filter(kind -> kind.nameAndDescriptor.equals(call.name() + call.descriptor()))
        .filter(
            _ -> call.resolve(hierarchy) instanceof Method m && m.owner().name.equals(OptIns.RUN))
        .findFirst()
        .orElse(null);
  }

  boolean hasCondition() {
    return this == CONDITION || this == DEADLINE;
  }
}
