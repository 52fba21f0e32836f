package baton.compiler.runs;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import java.util.Arrays;

/** The four methods of a run that wait. */
enum WaitKind {
  SLEEP("sleep(Ljava/lang/String;Ljava/time/Duration;)V"),
  CONDITION("await(Ljava/lang/String;Ljava/util/function/BooleanSupplier;)V"),
  DEADLINE("await(Ljava/lang/String;Ljava/time/Instant;Ljava/util/function/BooleanSupplier;)Z"),
  ANSWER("await(Ljava/lang/String;L" + OptIns.ANSWER + ";)Ljava/lang/Object;");

  private final String nameAndDescriptor;

  WaitKind(String nameAndDescriptor) {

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

  boolean hasDeadline() {
    return this == SLEEP || this == DEADLINE;
  }

  boolean hasCondition() {
    return this == CONDITION || this == DEADLINE;
  }
}
