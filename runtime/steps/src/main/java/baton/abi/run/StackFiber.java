package baton.abi.run;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * A fiber on the JDK's own continuations, which stays on the runner's thread. It needs {@code
 * --add-exports java.base/jdk.internal.vm=ALL-UNNAMED}.
 */
final class StackFiber implements Fiber {
  private record Handles(MethodHandle create, MethodHandle run, MethodHandle pause) {}

  private static final Handles HANDLES = findHandles();
  static final boolean IS_AVAILABLE = HANDLES != null;

  private final Execution execution;
  private final Object continuation;

  StackFiber(Execution execution, Runnable task) {
    this.execution = execution;
    try {
      continuation = (Object) HANDLES.create.invokeExact(task);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make a fiber", e);
    }
  }

  private static Handles findHandles() {
    try {
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      Class<?> type = Class.forName("jdk.internal.vm.Continuation");
      Class<?> scopeType = Class.forName("jdk.internal.vm.ContinuationScope");
      Object scope = scopeType.getConstructor(String.class).newInstance("baton");
      return new Handles(
          lookup
              .findConstructor(type, methodType(void.class, scopeType, Runnable.class))
              .bindTo(scope)
              .asType(methodType(Object.class, Runnable.class)),
          lookup
              .findVirtual(type, "run", methodType(void.class))
              .asType(methodType(void.class, Object.class)),
          lookup.findStatic(type, "yield", methodType(boolean.class, scopeType)).bindTo(scope));
    } catch (ReflectiveOperationException notExported) {
      return null;
    }
  }

  @Override
  public void run() {
    try {
      HANDLES.run.invokeExact(continuation);
    } catch (Throwable e) {
      execution.hostFailure = e;
    }
  }

  @Override
  public void pause() {
    try {
      var _ = (boolean) HANDLES.pause.invokeExact();
    } catch (IllegalStateException pinned) {
      throw execution.meter.unsupported("a remote call was made beneath a native frame");
    } catch (StackOverflowError e) {
      throw e;
    } catch (Throwable e) {
      throw execution.failed(e);
    }
  }

  /** Its stack is an object like any other, which the garbage collector frees. */
  @Override
  public void discard() {}
}
