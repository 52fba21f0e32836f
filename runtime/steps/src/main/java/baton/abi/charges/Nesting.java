package baton.abi.charges;

import baton.Entity;
import baton.abi.JdkNames;
import baton.abi.MethodTest;
import baton.abi.meter.Meter;
import java.io.ByteArrayOutputStream;
import java.io.StringWriter;
import java.lang.reflect.Array;
import java.net.URI;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Charges for {@code equals}, {@code hashCode} and {@code toString} of nested collections, by
 * walking the value before the JDK does. A collection may contain itself, or double in size at
 * every level, so those calls could otherwise overflow the stack or never end. It also refuses an
 * element that would show its identity hash, which differs between workers. The application's own
 * classes are not entered, since their methods pay for themselves.
 */
public final class Nesting {
  private enum Purpose {
    COMPARE,
    HASH,
    PRINT,
    /** As {@link #PRINT}, but what would show an identity is only noted. */
    TRY_TO_PRINT;

    boolean prints() {
      return this == PRINT || this == TRY_TO_PRINT;
    }
  }

  private static final int TICKS_PER_ELEMENT = 8;
  private static final int TICKS_PER_OBJECT = Meter.TICKS_PER_TURN;

  private static final MethodTest HASHES_IDENTITY =
      new MethodTest("hashCode", MethodTest::isDefault);
  private static final MethodTest PRINTS_HASH = new MethodTest("toString", MethodTest::isDefault);
  private static final MethodTest KEEPS_MESSAGE =
      new MethodTest("getMessage", method -> method.getDeclaringClass() == Throwable.class);

  private final Meter meter;
  private final Purpose purpose;
  private final boolean entersArrays;
  private long characters;
  private long ticks;
  private boolean hasMetIdentity;
  private int ownObjects;

  private Nesting(Meter meter, Purpose purpose, boolean entersArrays) {
    this.meter = meter;
    this.purpose = purpose;
    this.entersArrays = entersArrays;
  }

  /** Before a value is compared, or hashed for a table. */
  public static void deep(Object value, Meter meter) {
    if (!isFlat(value)) {
      new Nesting(meter, Purpose.COMPARE, false).walk(value, null, 0);
    } else if (value instanceof String) {
      JdkLoops.compare(value, meter);
    }
  }

  /** As {@link #deep}, and returns how much more that cost than it does for one small object. */
  static long extraTicks(Object value, Meter meter) {
    if (isFlat(value)) {
      return JdkLoops.extraTicks(value);
    }
    Nesting nesting = new Nesting(meter, Purpose.COMPARE, false);
    nesting.walk(value, null, 0);
    return nesting.ticks - TICKS_PER_ELEMENT - TICKS_PER_OBJECT;
  }

  /** Before the application sees a value's hash. */
  public static void hashed(Object value, Meter meter) {
    if (!isFlat(value)) {
      new Nesting(meter, Purpose.HASH, false).walk(value, null, 0);
    }
  }

  /** Before a value is turned into text. */
  public static void printed(Object value, Meter meter) {
    if (!isFlat(value) && !(value instanceof CharSequence)) {
      new Nesting(meter, Purpose.PRINT, false).walk(value, null, 0);
    }
  }

  /** Like {@link #printed}, but answers false if the text would differ between workers. */
  static boolean isPrintable(Object value, Meter meter) {
    Nesting nesting = new Nesting(meter, Purpose.TRY_TO_PRINT, false);
    if (!isFlat(value) && !(value instanceof CharSequence)) {
      nesting.walk(value, null, 0);
    }
    return !nesting.hasMetIdentity;
  }

  public static void deepElements(Object array, Meter meter) {
    new Nesting(meter, Purpose.COMPARE, true).walk(array, null, 0);
  }

  public static void hashedElements(Object array, Meter meter) {
    new Nesting(meter, Purpose.HASH, false).elements(array, 0);
  }

  public static void printedElements(Object array, Meter meter) {
    new Nesting(meter, Purpose.PRINT, false).elements(array, 0);
  }

  public static void deeplyHashedElements(Object array, Meter meter) {
    new Nesting(meter, Purpose.HASH, true).elements(array, 0);
  }

  public static void deeplyPrintedElements(Object array, Meter meter) {
    new Nesting(meter, Purpose.PRINT, true).elements(array, 0);
  }

  static boolean isFlat(Object value) {
    return value == null
        || value instanceof String
        || value instanceof Integer
        || value instanceof Long
        || value instanceof Entity
        || value instanceof Enum;
  }

  private void walk(Object value, Object parent, int depth) {
    spend(TICKS_PER_ELEMENT + JdkLoops.extraTicks(value));
    if (purpose.prints()) {
      Numbers.converted(value instanceof Number ? value : null, meter);
      characters += leastCharacters(value);
      meter.requireRoom(characters);
      if (value != null && !LibrarySizes.isLibrary(value) && ++ownObjects > 1) {
        meter.notePrintingOfObjects();
      }
    }
    // The JDK prints "(this Collection)" for an element that is its own container, but an array's
    // address wherever it does not enter that array. It enters none that is inside a collection.
    boolean showsAddress =
        purpose.prints()
            && value != null
            && value.getClass().isArray()
            && !(entersArrays && parent instanceof Object[]);
    if (isFlat(value) || (value == parent && purpose != Purpose.HASH && !showsAddress)) {
      return;
    }
    spend(TICKS_PER_OBJECT + (value instanceof BitSet ? LibrarySizes.count(value) : 0));
    meter.noteChain(depth);
    if (entersArrays && value.getClass().isArray() && !showsAddress) {
      elements(value, depth);
    } else {
      refuseIdentity(value);
      refuseStandIn(value);
      parts(value).forEach(part -> walk(part, value, depth + 1));
    }
  }

  /** Some of the JDK's objects hold a text of any length. */
  static long leastCharacters(Object value) {
    return switch (value) {
      case CharSequence _ -> LibrarySizes.count(value) + 1;
      case URI _, Pattern _ -> value.toString().length();
      case BitSet bits when LibrarySizes.isLibrary(bits) -> 3L * bits.cardinality();
      case StringJoiner joiner -> Integer.toUnsignedLong(joiner.length());
      case StringWriter writer when LibrarySizes.isLibrary(writer) -> writer.getBuffer().length();
      case ByteArrayOutputStream bytes when LibrarySizes.isLibrary(bytes) -> bytes.size() / 4;
      case Throwable error
          when LibrarySizes.isLibrary(error) || KEEPS_MESSAGE.get(error.getClass()) ->
          LibrarySizes.count(error.getMessage());
      case null, default -> 2;
    };
  }

  private void spend(long more) {
    meter.spendTicks(more);
    ticks += more;
  }

  private void elements(Object array, int depth) {
    if (array instanceof Object[] references) {
      for (Object element : references) {
        walk(element, array, depth + 1);
      }
    } else if (array != null) {
      meter.spendTicks(Array.getLength(array));
      characters += purpose.prints() ? 3L * Array.getLength(array) : 0;
      meter.requireRoom(characters);
    }
  }

  static Iterable<?> parts(Object value) {
    if (!LibrarySizes.isLibrary(value)) {
      return List.of();
    }
    return switch (value) {
      case Collection<?> elements -> elements;
      case Map<?, ?> map -> map.entrySet();
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.isPresent() ? List.of(optional.get()) : List.of();
      default -> List.of();
    };
  }

  private void refuseIdentity(Object value) {
    Class<?> type = value.getClass();
    boolean showsHash = purpose == Purpose.HASH || (purpose.prints() && PRINTS_HASH.get(type));
    if (showsHash && HASHES_IDENTITY.get(type)) {
      String method = purpose == Purpose.HASH ? "hashCode" : "toString";
      refuse(
          "the default "
              + method
              + " of an object shows its identity, which differs on every worker");
    } else if (purpose.prints() && hasUnsteadyText(value)) {
      refuse("the text of a " + type.getSimpleName() + " differs on every worker");
    }
  }

  /**
   * The JDK's objects whose own {@code toString} shows an address, or the order of identity hashes.
   * Its records are collectors and gatherers, which print their lambdas, and the parts of a stream
   * print their sources. One that has only a {@code hashCode} prints that, which may be built from
   * an address.
   */
  private static boolean hasUnsteadyText(Object value) {
    Class<?> type = value.getClass();
    return type.getClassLoader() == null
        && (value instanceof Record
            || PRINTS_HASH.get(type)
            || type.getPackageName().equals("java.util.stream")
            || type.getName().equals("java.time.format.Parsed")
            || (value instanceof DateTimeFormatter && value.toString().contains("java.time.")));
  }

  private void refuse(String reason) {
    if (purpose != Purpose.TRY_TO_PRINT) {
      throw meter.unsupported(reason);
    }
    hasMetIdentity = true;
  }

  private void refuseStandIn(Object value) {
    if (purpose.prints() && value instanceof Class<?> type && JdkNames.isStandIn(type)) {
      refuse("printing the Class of a collection. Print its getName()");
    } else if (purpose.prints() && value instanceof Class<?> type && JdkNames.isLambda(type)) {
      refuse("printing the Class of a lambda, whose name differs on every worker");
    }
  }
}
