package baton.abi;

import java.lang.reflect.Method;
import java.util.function.Predicate;

/**
 * Caches, for each class, the answer to a question about one of its public methods, such as which
 * class declares its {@code hashCode}.
 */
public final class MethodTest extends ClassValue<Boolean> {
  private final String methodName;
  private final Predicate<Method> test;
  private final Class<?>[] parameters;

  public MethodTest(String methodName, Predicate<Method> test, Class<?>... parameters) {
    this.methodName = methodName;
    this.test = test;
    this.parameters = parameters;
  }

  @Override
  protected Boolean computeValue(Class<?> type) {
    try {
      return test.test(type.getMethod(methodName, parameters));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " has no " + methodName, e);
    }
  }

  /**
   * Whether it is Object's, or the synthetic one that the compiler gives a class without a
   * hashCode. A bridge is synthetic too, but leads to a real one.
   */
  public static boolean isDefault(Method method) {
    return method.getDeclaringClass() == Object.class
        || (method.isSynthetic() && !method.isBridge());
  }
}
