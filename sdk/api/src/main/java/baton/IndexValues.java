package baton;

import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/**
 * For Baton's own use: decides what an {@link Index} may hold, in the same way whether or not the
 * code is compiled. It runs none of the application's code.
 */
public final class IndexValues {
  private static final int MAX_BYTES = 4_096;

  /** What a record, a null in it, and each scalar of a fixed size count for. */
  private static final int WORD_BYTES = 8;

  private static final Set<Class<?>> OF_FIXED_SIZE =
      Set.of(
          Boolean.class,
          Byte.class,
          Character.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          UUID.class);

  /** Fields are read directly, since an accessor may be the application's code. */
  private static final ClassValue<List<Field>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> record) {
          List<Field> fields = new ArrayList<>();
          for (RecordComponent component : record.getRecordComponents()) {
            try {
              fields.add(record.getDeclaredField(component.getName()));
              fields.get(fields.size() - 1).setAccessible(true);
            } catch (NoSuchFieldException e) {
              throw new IllegalStateException(e);
            }
          }
          return List.copyOf(fields);
        }
      };

  private final Function<String, Abort> unsupported;
  private final Function<String, Abort> limitExceeded;
  private long bytes;

  private IndexValues(Function<String, Abort> unsupported, Function<String, Abort> limitExceeded) {
    this.unsupported = unsupported;
    this.limitExceeded = limitExceeded;
  }

  /** Returns the value's size in bytes, or throws what one of the functions makes of a message. */
  public static long check(
      Object value, Function<String, Abort> unsupported, Function<String, Abort> limitExceeded) {
    if (value == null) {
      throw unsupported.apply("an index cannot hold null; remove the key instead");
    }
    IndexValues check = new IndexValues(unsupported, limitExceeded);
    check.add(value);
    return check.bytes;
  }

  /** Each record counts before its components, so the limit on size also bounds the depth. */
  private void add(Object value) {
    boolean isRecord = value instanceof Record && !value.getClass().getModule().isNamed();
    bytes += isRecord ? WORD_BYTES : sizeOfScalar(value);
    if (bytes > MAX_BYTES) {
      throw limitExceeded.apply("a value of an index is over " + MAX_BYTES + " bytes");
    } else if (isRecord) {
      for (Field component : COMPONENTS.get(value.getClass())) {
        try {
          add(component.get(value));
        } catch (IllegalAccessException e) {
          throw new IllegalStateException(e);
        }
      }
    }
  }

  private long sizeOfScalar(Object value) {
    if (value instanceof String text) {
      return sizeOf(text);
    } else if (value instanceof Entity entity && value instanceof Deletable) {
      throw unsupported.apply(
          "an index cannot hold " + entity + ", which is Deletable; use its key");
    } else if (value instanceof Entity entity) {
      return sizeOf(entity.key());
    } else if (value == null
        || value instanceof Enum
        || OF_FIXED_SIZE.contains(value.getClass())
        || isTime(value)) {
      return WORD_BYTES;
    } else if (value.getClass() == BigInteger.class) {
      return WORD_BYTES + ((BigInteger) value).bitLength() / Byte.SIZE;
    } else if (value.getClass() == BigDecimal.class) {
      return sizeOfScalar(((BigDecimal) value).unscaledValue());
    }
    throw unsupported.apply(
        "a value of an index is a string, a number, a boolean, an enum, a UUID, a java.time value, an entity, or a record of those (in Kotlin, a @JvmRecord)");
  }

  private static long sizeOf(String text) {
    return text.length() > MAX_BYTES ? text.length() : text.getBytes(StandardCharsets.UTF_8).length;
  }

  private static boolean isTime(Object value) {
    return (value instanceof TemporalAccessor
            || value instanceof TemporalAmount
            || value instanceof ZoneId)
        && value.getClass().getPackageName().equals("java.time");
  }
}
