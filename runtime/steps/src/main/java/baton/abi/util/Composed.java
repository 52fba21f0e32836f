package baton.abi.util;

import baton.abi.charges.Caseless;
import baton.abi.charges.Chains;
import baton.abi.charges.JdkLoops;
import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Stands in for a function that the JDK would have composed from others, such as {@code
 * Comparator.comparing(key)}. The JDK's own are lambdas, whose captured values cannot be read, so
 * they could not be stored or sent.
 */
@SuppressWarnings("unchecked")
public abstract class Composed implements Tracked, Encodable {
  /** Stored as its ordinal, so only ever append. */
  public enum How {
    BY_KEY,
    BY_INT,
    BY_LONG,
    BY_DOUBLE,
    BY_ENTRY_KEY,
    BY_ENTRY_VALUE,
    THEN,
    REVERSED,
    NULLS_FIRST,
    NULLS_LAST,
    APPLY_BOTH,
    ACCEPT_BOTH,
    AND,
    OR,
    NOT,
    EQUAL_TO
  }

  How how;
  Object first;
  Object second;

  private long mark = Barriers.newMark();

  private Composed() {}

  public static <T> Comparator<T> ordering(How how, Object first, Object second) {
    return (Comparator<T>) new Ordering().of(how, first, second);
  }

  /** Null stands for the natural order. */
  public static <T> Comparator<T> reversed(Comparator<T> order) {
    if (order instanceof Ordering own && own.how == How.REVERSED) {
      return (Comparator<T>) own.first;
    }
    return order == null
        ? (Comparator<T>) Comparator.reverseOrder()
        : ordering(How.REVERSED, order, null);
  }

  /**
   * What {@code order.reversed()} gives. A comparator that allows null still does when it is
   * reversed.
   */
  public static Comparator<?> inverseOf(Comparator<?> order) {
    if (order instanceof Ordering own && own.allowsNull()) {
      How opposite = own.how == How.NULLS_FIRST ? How.NULLS_LAST : How.NULLS_FIRST;
      return ordering(
          opposite, own.first == null ? null : reversed((Comparator<?>) own.first), null);
    }
    return reversed(order);
  }

  /**
   * What {@code thenComparing} gives. As in the JDK, if the first comparator allows null, it deals
   * with nulls itself and never passes one to the next.
   */
  public static Comparator<?> then(Comparator<?> order, Comparator<?> next) {
    if (order instanceof Ordering own && own.allowsNull()) {
      return ordering(
          own.how, own.first == null ? next : ordering(How.THEN, own.first, next), null);
    }
    return ordering(How.THEN, order, next);
  }

  public static Object operation(How how, Object first, Object second) {
    return new Operation().of(how, first, second);
  }

  final Composed of(How how, Object first, Object second) {
    this.how = how;
    this.first = first;
    this.second = second;
    return this;
  }

  /**
   * Counts a call from one composed function to another towards the limit on depth, since a chain
   * of them needs a frame for each link. Returns the new depth, or zero if this is the last link
   * and so is not counted.
   */
  final int descend() {
    if ((isChain(first) || isChain(second)) && Context.current() instanceof Context context) {
      JdkLoops.link(context.meter);
      return context.descend();
    }
    return 0;
  }

  private static boolean isChain(Object part) {
    return part instanceof Composed || Chains.isOfTheJdk(part);
  }

  static void ascend(int depth) {
    if (depth > 0) {
      Context.current().depth = depth - 1;
    }
  }

  /** Null stands for the natural order. */
  static int compareBy(Object order, Object left, Object right) {
    JdkLoops.comparing(left);
    return order == null
        ? ((Comparable<Object>) left).compareTo(right)
        : Caseless.order((Comparator<Object>) order).compare(left, right);
  }

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  @Override
  public boolean equals(Object other) {
    return Identity.same(this, other)
        || (how == How.REVERSED
            && other instanceof Ordering that
            && that.how == How.REVERSED
            && Identity.equal(first, that.first));
  }

  /**
   * The JDK reverses each of its two natural orders into the other. Here that is done only for
   * comparing, since stored state holds the reversed ones as they are.
   */
  static Object orJdksConstant(Object value) {
    if (value instanceof Ordering own && own.how == How.REVERSED) {
      if (own.first == Comparator.naturalOrder()) {
        return Comparator.reverseOrder();
      } else if (own.first == Comparator.reverseOrder()) {
        return Comparator.naturalOrder();
      }
    }
    return value;
  }

  @Override
  public int hashCode() {
    return orJdksConstant(this) instanceof Enum<?> natural ? Hashes.of(natural) : 0;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeByte(how.ordinal());
    out.writeValue(first);
    out.writeValue(second);
  }

  @Override
  public void readContents(ValueReader in) {
    of(How.values()[in.readByte()], in.readValue(), in.readValue());
  }

  static final class Ordering extends Composed implements Comparator<Object> {
    @Override
    public int compare(Object left, Object right) {
      int depth = descend();
      try {
        return compareByParts(left, right);
      } finally {
        ascend(depth);
      }
    }

    private int compareByParts(Object left, Object right) {
      return switch (how) {
        case BY_KEY -> compareBy(second, key(left), key(right));
        case BY_INT -> Integer.compare(intKey(left), intKey(right));
        case BY_LONG -> Long.compare(longKey(left), longKey(right));
        case BY_DOUBLE -> Double.compare(doubleKey(left), doubleKey(right));
        case BY_ENTRY_KEY -> compareBy(first, entry(left).getKey(), entry(right).getKey());
        case BY_ENTRY_VALUE -> compareBy(first, entry(left).getValue(), entry(right).getValue());
        case REVERSED -> compareBy(first, right, left);
        case THEN -> {
          int sign = compareBy(first, left, right);
          yield sign != 0 ? sign : compareBy(second, left, right);
        }
        default -> compareAllowingNull(left, right);
      };
    }

    private boolean allowsNull() {
      return how == How.NULLS_FIRST || how == How.NULLS_LAST;
    }

    private int compareAllowingNull(Object left, Object right) {
      if (left != null && right != null) {
        return first == null ? 0 : compareBy(first, left, right);
      }
      int nullsLast = Boolean.compare(left == null, right == null);
      return how == How.NULLS_LAST ? nullsLast : -nullsLast;
    }

    private Object key(Object value) {
      return ((Function<Object, Object>) first).apply(value);
    }

    private int intKey(Object value) {
      return ((ToIntFunction<Object>) first).applyAsInt(value);
    }

    private long longKey(Object value) {
      return ((ToLongFunction<Object>) first).applyAsLong(value);
    }

    private double doubleKey(Object value) {
      return ((ToDoubleFunction<Object>) first).applyAsDouble(value);
    }

    private static Map.Entry<?, ?> entry(Object value) {
      return (Map.Entry<?, ?>) value;
    }
  }

  /** One class for the one-argument functions, each of which uses only its own method. */
  static final class Operation extends Composed
      implements Function<Object, Object>, Predicate<Object>, Consumer<Object> {
    @Override
    public Object apply(Object value) {
      int depth = descend();
      try {
        return applyParts(value);
      } finally {
        ascend(depth);
      }
    }

    private Object applyParts(Object value) {
      Object between = ((Function<Object, Object>) first).apply(value);
      return ((Function<Object, Object>) second).apply(between);
    }

    @Override
    public void accept(Object value) {
      int depth = descend();
      try {
        offerToParts(value);
      } finally {
        ascend(depth);
      }
    }

    private void offerToParts(Object value) {
      ((Consumer<Object>) first).accept(value);
      ((Consumer<Object>) second).accept(value);
    }

    @Override
    public boolean test(Object value) {
      int depth = descend();
      try {
        return testByParts(value);
      } finally {
        ascend(depth);
      }
    }

    private boolean testByParts(Object value) {
      return switch (how) {
        case AND -> holds(first, value) && holds(second, value);
        case OR -> holds(first, value) || holds(second, value);
        case NOT -> !holds(first, value);
        default -> Identity.equal(first, value);
      };
    }

    private static boolean holds(Object predicate, Object value) {
      return ((Predicate<Object>) predicate).test(value);
    }
  }
}
