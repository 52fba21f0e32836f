package baton.compiler.remote;

import baton.abi.util.ForEachCursor;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What some JDK methods do, as code that can be split. Each takes the receiver first. The class is
 * never run as it is: {@link InlineLoops} copies it into applications.
 */
public final class Loops {
  private Loops() {}

  public static <T> void forEach(Iterable<T> elements, Consumer<T> action) {
    Objects.requireNonNull(action);
    Iterator<T> turns = ForEachCursor.ofForEach(elements);
    if (turns == null) {
      elements.forEach(action);
      return;
    }
    while (turns.hasNext()) {
      action.accept(turns.next());
    }
  }

  public static <T> void ifPresent(Optional<T> optional, Consumer<T> action) {
    if (optional.isPresent()) {
      action.accept(optional.get());
    }
  }

  public static <T> void ifPresentOrElse(
      Optional<T> optional, Consumer<T> action, Runnable otherwise) {
    if (optional.isPresent()) {
      action.accept(optional.get());
    } else {
      otherwise.run();
    }
  }

  public static <T> Optional<T> filter(Optional<T> optional, Predicate<T> test) {
    Objects.requireNonNull(test);
    return optional.isEmpty() || test.test(optional.get()) ? optional : Optional.empty();
  }

  public static <T, U> Optional<U> map(Optional<T> optional, Function<T, U> mapper) {
    Objects.requireNonNull(mapper);
    return optional.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(mapper.apply(optional.get()));
  }

  public static <T, U> Optional<U> flatMap(Optional<T> optional, Function<T, Optional<U>> mapper) {
    Objects.requireNonNull(mapper);
    return optional.isEmpty()
        ? Optional.empty()
        : Objects.requireNonNull(mapper.apply(optional.get()));
  }

  public static <T> T orElseGet(Optional<T> optional, Supplier<T> otherwise) {
    return optional.isPresent() ? optional.get() : otherwise.get();
  }
}
