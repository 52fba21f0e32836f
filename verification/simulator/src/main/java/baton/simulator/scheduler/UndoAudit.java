package baton.simulator.scheduler;

import baton.Entity;
import baton.abi.Cell;
import baton.steps.Host;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.program.Program;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Checks that an undo leaves each entity as the runs found it. A host looks ahead and strikes runs
 * on its real residents, so a write that the undo missed would be state that no logged call made.
 * The serial run shows that only if no later call overwrites it.
 */
final class UndoAudit implements Undo {
  private record Found(Entity entity, byte[] form) {}

  private final Runner audited;

  /** The audited one is in the middle of a visit when it enters a cell. */
  private final Runner encoder;

  private final Map<Cell, Found> entered = new IdentityHashMap<>();
  private int revertedMark = -1;

  private UndoAudit(Program program, Host host) {
    audited =
        program.newRunner(
            proxy(Host.class, (_, method, arguments) -> noted(call(host, method, arguments))));
    encoder = program.newRunner(host);
  }

  /** Only for a host, which undoes all or nothing of what has run since it last cleared. */
  static Program of(Program program) {
    return proxy(
        Program.class,
        (_, method, arguments) ->
            method.getName().equals("newRunner")
                ? new UndoAudit(program, (Host) arguments[0]).runner()
                : call(program, method, arguments));
  }

  @Override
  public int savepoint() {
    return audited.undo().savepoint();
  }

  @Override
  public void revert(int fromSavepoint, int toSavepoint) {
    audited.undo().revert(fromSavepoint, toSavepoint);
    revertedMark = toSavepoint;
  }

  @Override
  public void clear() {
    boolean isUndone = revertedMark == savepoint();
    audited.undo().clear();
    if (isUndone) {
      entered.forEach(this::requireUnchanged);
    }
    entered.clear();
    revertedMark = -1;
  }

  private Runner runner() {
    return proxy(
        Runner.class,
        (_, method, arguments) ->
            method.getName().equals("undo") ? this : call(audited, method, arguments));
  }

  private Object noted(Object result) {
    if (result instanceof Cell cell) {
      entered.computeIfAbsent(cell, _ -> new Found(cell.entity, formOf(cell.entity)));
    }
    return result;
  }

  /** A cell may have dropped its decoded entity by now, but must not have gained one. */
  private void requireUnchanged(Cell cell, Found found) {
    if (!Arrays.equals(found.form, formOf(found.entity == null ? cell.entity : found.entity))) {
      throw new AssertionError("an undo has left " + cell + " changed");
    }
  }

  private byte[] formOf(Entity entity) {
    return entity == null ? null : encoder.canonicalForm(entity).toArray();
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause();
    }
  }
}
