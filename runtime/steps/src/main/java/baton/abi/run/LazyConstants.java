package baton.abi.run;

import baton.abi.Memoising;
import baton.abi.codec.ConstantEvaluator;
import baton.abi.codec.StoredClasses;
import baton.abi.values.Context;
import baton.steps.Limits;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;

/** Calls the getters of lazy constants while the application loads, outside any request. */
final class LazyConstants implements ConstantEvaluator {
  /** Null for a class that has none. */
  private static final ClassValue<Method> GETTERS =
      new ClassValue<>() {
        @Override
        protected Method computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredMethods())
              .filter(
                  method ->
                      method.isAnnotationPresent(Memoising.class) && method.trySetAccessible())
              .findAny()
              .orElse(null);
        }
      };

  private final Supplier<Execution> executions;
  private final Set<Object> evaluated = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * The lazy values whose fields other code has read during loading. That code may have kept what
   * it saw, so they cannot be evaluated behind its back. Null once loading has ended.
   */
  private Set<Object> observed = Collections.newSetFromMap(new IdentityHashMap<>());

  private int depthLimit = Integer.MAX_VALUE;

  LazyConstants(Supplier<Execution> executions) {
    this.executions = executions;
  }

  @Override
  public boolean mayBeLazy(Object constant) {
    return StoredClasses.isOwn(constant.getClass())
        && GETTERS.get(constant.getClass()) != null
        && !observed.contains(constant);
  }

  @Override
  public Object valueOf(Object constant) {
    Execution execution = executions.get();
    Context outer = Context.install(execution);
    try {
      execution.meter.begin(Limits.DEFAULT);
      Object value = GETTERS.get(constant.getClass()).invoke(constant);
      if (execution.meter.depthLimit() < Limits.DEFAULT.depth()) {
        depthLimit = Math.min(depthLimit, execution.meter.depthLimit());
      }
      // The getter may have used the request or an entity, and caught the abort that this causes
      // while loading.
      return execution.meter.pending() == null
              && FieldCaches.inputs() == 0
              && execution.values.threadLocals().isEmpty()
          ? value
          : FAILED;
    } catch (InvocationTargetException thrown) {
      if (thrown.getCause() instanceof VirtualMachineError ofThisWorker) {
        throw ofThisWorker;
      }
      return FAILED;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    } finally {
      Context.install(outer);
    }
  }

  @Override
  public void setEvaluated(Object constant, boolean isEvaluated) {
    var _ = isEvaluated ? evaluated.add(constant) : evaluated.remove(constant);
  }

  boolean mayShowState(Object lazy) {
    if (observed != null) {
      observed.add(lazy);
    }
    return !evaluated.contains(lazy);
  }

  /** Returns a lower limit for the depth of calls, if a value holds a long chain. */
  int finish() {
    observed = null;
    return depthLimit;
  }
}
