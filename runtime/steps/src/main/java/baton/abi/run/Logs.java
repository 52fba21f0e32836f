package baton.abi.run;

import baton.abi.JdkNames;
import baton.abi.MethodTest;
import baton.abi.jar.Loading;
import baton.steps.LogLine;

/** What an application's loggers call. A line stays with its transaction until that ends. */
public final class Logs {
  private static final MethodTest PRINTS_ADDRESS =
      new MethodTest("toString", method -> method.getDeclaringClass() == Object.class);

  private Logs() {}

  /** What a static initialiser logs is dropped, since every worker runs it at every start. */
  public static void add(String level, String logger, String text) {
    if (!Loading.isUnderWay()) {
      Execution execution = Execution.current();
      execution.localInputs++;
      execution.transaction.log.add(new LogLine(level, logger, text));
    }
  }

  /** The name of its class if printing the value would show its address, and else null. */
  public static String nameIfUnprintable(Object value) {
    return value != null && PRINTS_ADDRESS.get(value.getClass())
        ? JdkNames.nameForPeople(value.getClass())
        : null;
  }
}
