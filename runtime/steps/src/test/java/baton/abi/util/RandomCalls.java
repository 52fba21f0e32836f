package baton.abi.util;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Calls random methods of an interface with random arguments, and goes on into the views and
 * iterators that they return. The same seed makes the same calls on any implementation.
 */
final class RandomCalls {
  private static final Set<String> LEFT_OUT =
      Set.of(
          "spliterator",
          "stream",
          "parallelStream",
          "getClass",
          "wait",
          "notify",
          "notifyAll",
          "hashCode",
          "clone",
          "comparator");

  private final Random random;
  private final boolean usesEnums;
  private final java.lang.StringBuilder transcript = new java.lang.StringBuilder();

  private RandomCalls(long seed, boolean usesEnums) {
    random = new Random(seed);
    this.usesEnums = usesEnums;
  }

  /** Returns every call with its answer. */
  static String transcript(Object target, Class<?> api, long seed, int count, boolean usesEnums) {
    RandomCalls calls = new RandomCalls(seed, usesEnums);
    for (int i = 0; i < count; i++) {
      calls.call(target, api, 0);
    }
    return calls.transcript.toString();
  }

  private static final ClassValue<List<Method>> METHODS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> api) {
          return Arrays.stream(api.getMethods())
              .filter(method -> !Modifier.isStatic(method.getModifiers()) && !method.isBridge())
              .filter(method -> !LEFT_OUT.contains(method.getName()))
              .filter(
                  method -> !method.getName().equals("toArray") || method.getParameterCount() == 0)
              .filter(method -> !method.getName().equals("capacity"))
              .filter(method -> api != java.util.BitSet.class || !method.getName().equals("size"))
              .sorted(Comparator.comparing(Method::toString))
              .toList();
        }
      };

  private void call(Object target, Class<?> api, int depth) {
    Method method = pick(METHODS.get(api));
    Object[] arguments = Arrays.stream(method.getParameterTypes()).map(this::argument).toArray();
    transcript.append(" ".repeat(depth)).append(method.getName());
    Arrays.stream(arguments)
        .filter(each -> each == null || !each.getClass().isHidden())
        .forEach(each -> transcript.append(' ').append(each));
    Object result;
    try {
      result = on(target, method).invoke(target, arguments);
    } catch (InvocationTargetException e) {
      // An entry set refuses every addition, but the JDK's first finds that a number is no entry.
      boolean isMistyped =
          e.getCause() instanceof ClassCastException && method.getName().startsWith("add");
      Throwable thrown = isMistyped ? new UnsupportedOperationException() : e.getCause();
      transcript.append(" throws ").append(familyOf(thrown)).append('\n');
      return;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
    transcript.append(" = ").append(result instanceof Iterator ? "" : show(result)).append('\n');
    // Java leaves open whether the entry at an end of an entry set is the live one.
    boolean isEntry = result instanceof Map.Entry && !method.getName().matches(".*(First|Last)");
    Class<?> type = isEntry ? Map.Entry.class : method.getReturnType();
    if (result != null && type.isInterface() && depth < 3) {
      for (int i = result instanceof Iterator ? 8 : 2; i > 0; i--) {
        call(result, type, depth + 1);
      }
    }
  }

  /** A stand-in has the methods of the JDK's class, but is no instance of it. */
  private static Method on(Object target, Method method) throws NoSuchMethodException {
    return method.getDeclaringClass().isInstance(target)
        ? method
        : target.getClass().getMethod(method.getName(), method.getParameterTypes());
  }

  /** Methods that empty a collection are made rare, so that it grows. */
  private Method pick(List<Method> methods) {
    Method method = methods.get(random.nextInt(methods.size()));
    boolean empties = method.getName().matches("clear|retainAll|removeIf|and");
    return empties && random.nextInt(4) > 0 ? pick(methods) : method;
  }

  private static String familyOf(Throwable thrown) {
    return thrown instanceof IndexOutOfBoundsException
        ? "a bad index"
        : thrown.getClass().getName();
  }

  private static String show(Object value) {
    return Arrays.deepToString(new Object[] {value});
  }

  private Object element() {
    return usesEnums ? DayOfWeek.of(1 + random.nextInt(7)) : (Object) random.nextInt(24);
  }

  private Object argument(Class<?> type) {
    Object element = element();
    int number = random.nextInt(12) - 1;
    if (type == int.class) {
      return number * (random.nextInt(8) == 0 ? 20 : 1);
    } else if (type == boolean.class) {
      return number % 2 == 0;
    } else if (type == Object.class || type == Enum.class) {
      return element;
    } else if (type == Object[].class) {
      return new Object[number + 1];
    } else if (type == Collection.class) {
      return List.of(element, element(), element(), element());
    } else if (type == Map.class) {
      return Map.of(element, element());
    } else if (type == java.util.BitSet.class) {
      return java.util.BitSet.valueOf(new long[] {random.nextLong(), number});
    }
    return function(type, element, number);
  }

  private Object function(Class<?> type, Object element, int number) {
    if (type == Predicate.class) {
      return (Predicate<Object>) value -> value.toString().hashCode() % 3 == number % 3;
    } else if (type == Function.class) {
      return (Function<Object, Object>) _ -> number < 2 ? null : element;
    } else if (type == UnaryOperator.class) {
      return (UnaryOperator<Object>) value -> value.equals(number) ? element : value;
    } else if (type == BiFunction.class) {
      return (BiFunction<Object, Object, Object>) (_, _) -> number < 0 ? null : element;
    } else if (type == Consumer.class) {
      return (Consumer<Object>) transcript::append;
    } else if (type == BiConsumer.class) {
      return (BiConsumer<Object, Object>) (key, value) -> transcript.append(key).append(value);
    }
    return Comparator.comparing(Object::toString);
  }
}
