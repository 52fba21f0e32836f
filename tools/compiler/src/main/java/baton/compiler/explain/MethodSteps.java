package baton.compiler.explain;

import baton.compiler.application.Method;
import baton.compiler.route.Route;
import java.util.List;

/**
 * One method that the developer wrote, ready to be shown.
 *
 * @param callees the constructors that it calls and the lambdas that it makes; its hops have the
 *     other methods
 * @param isCallback whether the JDK may call it, which is the slow path
 */
record MethodSteps(
    Method method,
    String name,
    String file,
    boolean isWorkflow,
    boolean isCallback,
    List<Integer> firstHops,
    List<Hop> hops,
    List<Method> callees) {

  /** In {@code next} and {@code firstHops}: the method may end without another remote call. */
  static final int END = -1;

  /**
   * One split.
   *
   * @param next the indexes of the splits that may be the next one
   */
  record Hop(
      int line,
      String source,
      String target,
      List<Method> callees,
      List<String> live,
      Route route,
      String reason,
      List<Integer> next) {
    String routeName() {
      return switch (route) {
        case Route.Tail _ -> "tail call";
        case Route.Travels _ -> "travels";
        case Route.Parks _ -> "parks";
        case Route.Blocks _ -> "slow path";
      };
    }
  }
}
