package baton.steps.jdk;

import java.lang.reflect.Method;
import java.util.function.Predicate;

/** A question about one public method without parameters, which is asked once for each class. */
public final class MethodTest extends ClassValue<Boolean> {
  private final String methodName;
  private final Predicate<Method> test;

  public MethodTest(String methodName, Predicate<Method> test) {
    this.methodName = methodName;
    this.test = test;
  }

  @Override
  protected Boolean computeValue(Class<?> type) {
    try {
      return test.test(type.getMethod(methodName));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " has no " + methodName, e);
    }
  }
}
