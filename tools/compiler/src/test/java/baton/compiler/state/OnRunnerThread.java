package baton.compiler.state;

import baton.abi.values.RunnerThread;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Runs each plain test method on a thread with a worker's stack. The limits allow deeper values
 * than JUnit's own thread can encode, at least until the JIT has made the frames smaller.
 */
final class OnRunnerThread implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    Runnable body =
        () -> {
          try {
            test.proceed();
          } catch (Throwable thrown) {
            failure.set(thrown);
          }
        };
    Thread thread = new RunnerThread("test", body);
    thread.start();
    thread.join();
    if (failure.get() != null) {
      throw failure.get();
    }
  }
}
