package baton.abi.charges;

import baton.abi.values.Context;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.BaseStream;

/**
 * Wraps the function that {@code flatMap} is given, so that nested streams count towards the limit
 * on call depth. The JDK runs the inner stream on top of the outer one's frames, with no method of
 * the application's in between. So it counts as one level from when it is returned until the JDK
 * closes it.
 */
@SuppressWarnings("unchecked")
public final class FlatMapDepth
    implements Function<Object, Object>,
        IntFunction<Object>,
        LongFunction<Object>,
        DoubleFunction<Object> {
  private final Object mapper;

  private FlatMapDepth(Object mapper) {
    this.mapper = mapper;
  }

  public static Object of(Object mapper) {
    return mapper == null ? null : new FlatMapDepth(mapper);
  }

  @Override
  public Object apply(Object element) {
    return counted(((Function<Object, ?>) mapper).apply(element));
  }

  @Override
  public Object apply(int element) {
    return counted(((IntFunction<?>) mapper).apply(element));
  }

  @Override
  public Object apply(long element) {
    return counted(((LongFunction<?>) mapper).apply(element));
  }

  @Override
  public Object apply(double element) {
    return counted(((DoubleFunction<?>) mapper).apply(element));
  }

  private static Object counted(Object inner) {
    if (!(inner instanceof BaseStream<?, ?> stream)) {
      return inner;
    }
    int depth = Context.current().descend();
    return stream.onClose(() -> Context.current().depth = depth - 1);
  }
}
