package baton.steps.calls;

import baton.Entity;
import baton.Workflow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.UUID;

/** An application with every JSON form. Most of its workflows give back what they were given. */
final class Shop {
  private Shop() {}

  enum Size {
    SMALL,
    LARGE {}
  }

  interface Payer {}

  abstract static class Account<T> extends Entity implements Payer {
    Account(String key) {
      super(key);
    }

    @Workflow
    public T keep(T value) {
      return value;
    }
  }

  static final class Wallet extends Account<Line> {
    Wallet(String key) {
      super(key);
    }
  }

  record Line(Wallet zebra, int count, Payer apple) {
    Line {
      if (count < 0) {
        throw new IllegalArgumentException("negative");
      }
    }
  }

  record Numbers(
      byte b, short s, int i, long l, float f, double d, BigInteger big, BigDecimal exact) {}

  record Texts(char c, String s, UUID id, Instant at, Duration takes, Size size) {}

  record Box<T>(Optional<T> content, T[] spares) {}

  static class Note {
    String text = "unset";
    Note next;
  }

  static final class Tagged extends Note {
    final int[] tags;

    Tagged(int[] tags) {
      this.tags = tags;
    }
  }

  @Workflow
  public static Numbers numbers(Numbers value) {
    return value;
  }

  @Workflow
  public static Texts texts(Texts value) {
    return value;
  }

  @Workflow
  public static Box<Wallet> box(Box<Wallet> value) {
    return value;
  }

  @Workflow
  public static Note note(Note value) {
    return value;
  }

  @Workflow
  public static Note tagged(Tagged value) {
    return value;
  }

  @Workflow
  public static Object any(Object value) {
    return value;
  }

  @Workflow
  public static List<Object> containers(
      Set<Size> set, SortedSet<String> sorted, Deque<Long> deque, Map<Integer, Double> map) {
    return List.of(set, sorted, deque, map);
  }

  @Workflow
  public static int lines(List<Line> lines, Wallet last) {
    return lines.size();
  }

  @Workflow
  public static int add(int a) {
    return a;
  }

  @Workflow
  public static int add(int a, int b) {
    return a + b;
  }

  @Workflow
  public static Note ring() {
    Note note = new Note();
    note.next = note;
    return note;
  }

  public static void hidden() {}
}
