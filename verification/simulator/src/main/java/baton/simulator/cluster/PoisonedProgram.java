package baton.simulator.cluster;

import baton.abi.Cell;
import baton.simulator.cluster.PoisonRequests.FailureMode;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.program.Program;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import java.util.function.Function;

/** Wraps a program so that some requests never get to the end of a run. */
final class PoisonedProgram {
  private interface Observer {
    void returned(Method method, Object[] arguments, Object result);
  }

  private final Consumer<FailureMode> strike;
  private final Function<String, FailureMode> modeOf;

  /** {@code mannerOf} gives null for a harmless request ID, and {@code strike} throws. */
  PoisonedProgram(Function<String, FailureMode> modeOf, Consumer<FailureMode> strike) {
    this.modeOf = modeOf;
    this.strike = strike;
  }

  Program wrap(Program program) {
    return proxy(
        Program.class,
        (_, method, arguments) ->
            method.getName().equals("newRunner")
                ? newRunner(program, (Host) arguments[0])
                : invoke(program, method, arguments));
  }

  private Runner newRunner(Program program, Host host) {
    Visit visit = new Visit();
    Runner runner = program.newRunner(observed(Host.class, host, visit::hostWasCalled));
    return observed(
        Runner.class,
        runner,
        (_, arguments, result) -> {
          if (result instanceof Outcome outcome) {
            visit.ended(outcome, (Facts) arguments[1], runner.usage());
          }
        });
  }

  private final class Visit {
    private FailureMode mode;
    private boolean hasEntered;

    void hostWasCalled(Method method, Object[] arguments, Object result) {
      if (method.getName().equals("visiting")) {
        mode = modeOf.apply((String) arguments[0]);
        hasEntered = false;
      }
      hasEntered |= result instanceof Cell;
    }

    /** A run that is cut off by a budget has not ended, so the harm may come on a slow host. */
    void ended(Outcome outcome, Facts facts, Runner.Usage usage) {
      boolean isCutOff = usage.exceededLimit() && !facts.limits().equals(Limits.DEFAULT);
      boolean isLast =
          !isCutOff && (outcome instanceof Outcome.Committed || outcome instanceof Outcome.Aborted);
      if (mode != null && (isLast || (hasEntered && !mode.waitsForItsEnd()))) {
        strike.accept(mode);
      }
    }
  }

  private static <T> T observed(Class<T> type, T target, Observer observer) {
    return proxy(
        type,
        (_, method, arguments) -> {
          Object result = invoke(target, method, arguments);
          observer.returned(method, arguments, result);
          return result;
        });
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object invoke(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException wrapper) {
      throw wrapper.getCause();
    }
  }
}
