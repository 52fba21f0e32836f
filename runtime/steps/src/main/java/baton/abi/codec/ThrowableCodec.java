package baton.abi.codec;

import baton.steps.bytes.MalformedBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Optional;

/**
 * The JDK's and Baton's exceptions: their class, message, cause and suppressed exceptions. Stack
 * traces are left out, since they differ with placement.
 */
final class ThrowableCodec extends TypeCodec {
  private static final int BY_MESSAGE = 0;
  private static final int SERIALISED = 1;
  private static final int UNCHECKED_IO_IN_0_2_0 = 2;
  private static final int PARSE_FAILURE = 3;
  private static final int UNCHECKED_IO = 4;

  /** The constructor that makes an equal exception from the message, if the class has one. */
  private static final ClassValue<Optional<Constructor<?>>> FROM_MESSAGE =
      new ClassValue<>() {
        @Override
        protected Optional<Constructor<?>> computeValue(Class<?> type) {
          return Arrays.<Constructor<?>>stream(type.getConstructors())
              .filter(each -> each.getParameterCount() == 1 && keepsOnlyItsMessage(type))
              .filter(each -> each.getParameterTypes()[0].isAssignableFrom(String.class))
              .filter(ThrowableCodec::keepsTheMessageAsItIs)
              .findFirst();
        }
      };

  ThrowableCodec() {
    super(true, true);
  }

  @Override
  void writeHead(ValueWriter out, Object value) {
    Throwable thrown = (Throwable) value;
    // These forms name no class, so a subclass would read back as its parent.
    if (thrown instanceof DateTimeParseException failure
        && thrown.getClass() == DateTimeParseException.class) {
      out.writeByte(PARSE_FAILURE);
      out.writeValue(failure.getMessage());
      out.writeValue(failure.getParsedString());
      out.writeInt(failure.getErrorIndex());
    } else if (thrown.getClass() == UncheckedIOException.class) {
      out.writeByte(UNCHECKED_IO);
      out.writeValue(thrown.getMessage());
      out.writeWithBodyLater(thrown.getCause());
    } else if (canRemakeFromMessage(thrown)) {
      out.writeByte(BY_MESSAGE);
      out.writeClass(thrown.getClass());
      out.writeValue(thrown.getMessage());
    } else {
      byte[] serialised = SerialisedThrowables.write(thrown, out.isCanonical());
      out.writeByte(SERIALISED);
      out.count(serialised.length);
      out.bytes.writeBytes(serialised);
    }
  }

  @Override
  Object readHead(ValueReader in) {
    return switch (in.readByte()) {
      case PARSE_FAILURE -> new DateTimeParseException(in.read(), in.<String>read(), in.readInt());
      case UNCHECKED_IO ->
          new UncheckedIOException(in.read(), (IOException) in.readWithBodyLater());
      case UNCHECKED_IO_IN_0_2_0 -> {
        in.noteEarlierForm();
        yield new UncheckedIOException(in.read(), in.<IOException>read());
      }
      case BY_MESSAGE -> make(in.readClass(), in.read());
      default -> SerialisedThrowables.read(in.bytes.readBytes());
    };
  }

  @Override
  void writeBody(ValueWriter out, Object value) {
    writeLinks(out, (Throwable) value);
  }

  @Override
  void readBody(ValueReader in, Object value) {
    readLinks(in, (Throwable) value);
  }

  static void writeLinks(ValueWriter out, Throwable thrown) {
    out.countHeap(Sizes.HEAP_BYTES_FOR_AN_EXCEPTION);
    out.writeValue(thrown instanceof EncodableThrowable own ? own.batonCause() : thrown.getCause());
    Throwable[] suppressed = thrown.getSuppressed();
    // A negative count says that the cause was set to null, and cannot be set again.
    out.writeInt(NullCauses.has(thrown) ? ~suppressed.length : suppressed.length);
    for (Throwable each : suppressed) {
      out.writeValue(each);
    }
  }

  static void readLinks(ValueReader in, Throwable thrown) {
    in.countHeap(Sizes.HEAP_BYTES_FOR_AN_EXCEPTION);
    Throwable cause = in.read();
    if (cause != null && thrown instanceof EncodableThrowable own) {
      own.batonCause(cause);
    } else if (cause != null && thrown.getCause() == null) {
      var _ = takesCause(thrown, cause);
    }
    int count = in.readInt();
    if (count < 0) {
      var _ = takesCause(thrown, null);
      NullCauses.causeGiven(thrown);
    }
    for (int left = count < 0 ? ~count : count; left > 0; left--) {
      thrown.addSuppressed(in.read());
    }
  }

  /** Whether a blank exception of the application's can be given all that another one holds. */
  static boolean canBeFilled(EncodableThrowable prototype) {
    Class<?> base = prototype.getClass();
    while (StoredClasses.isOwn(base)) {
      base = base.getSuperclass();
    }
    return keepsOnlyItsMessage(base)
        && takesCause((Throwable) prototype.batonBlank(Blank.PLAIN), new Throwable());
  }

  private static boolean canRemakeFromMessage(Throwable thrown) {
    Class<? extends Throwable> type = thrown.getClass();
    return (FROM_MESSAGE.get(type).isPresent() || type == MatchException.class)
        && (thrown.getMessage() != null || type.getModule().isNamed() || takesNoMessage(type))
        && (thrown.getCause() == null || takesCause(make(type, ""), thrown.getCause()));
  }

  /** One that hands its message to {@code AssertionError} turns a null into "null". */
  private static boolean takesNoMessage(Class<?> type) {
    try {
      return make(type, null).getMessage() == null;
    } catch (MalformedBytes refusedByItsConstructor) {
      return false;
    }
  }

  /** A few of the JDK's constructors rule out a cause for good. */
  private static boolean takesCause(Throwable thrown, Throwable cause) {
    try {
      if (thrown instanceof EncodableThrowable own) {
        own.batonCause(cause);
      } else {
        thrown.initCause(cause);
      }
      return true;
    } catch (IllegalStateException fixedByConstructor) {
      return false;
    }
  }

  private static Throwable make(Class<?> type, String message) {
    if (type == MatchException.class) {
      return new MatchException(message, null);
    } else if (type == AssertionError.class && message == null) {
      return new AssertionError();
    }
    try {
      return (Throwable) FROM_MESSAGE.get(type).orElseThrow().newInstance(message);
    } catch (ReflectiveOperationException e) {
      throw new MalformedBytes("cannot make a " + type.getName());
    }
  }

  /** False too if the JDK keeps the class to itself. */
  private static boolean keepsTheMessageAsItIs(Constructor<?> constructor) {
    try {
      return "sample".equals(((Throwable) constructor.newInstance("sample")).getMessage());
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }

  private static boolean keepsOnlyItsMessage(Class<?> type) {
    for (Class<?> each = type; each != Throwable.class; each = each.getSuperclass()) {
      boolean hasFields =
          Arrays.stream(each.getDeclaredFields())
              .anyMatch(f -> (f.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0);
      if (hasFields) {
        return false;
      }
    }
    return true;
  }
}
