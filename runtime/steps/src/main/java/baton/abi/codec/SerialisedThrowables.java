package baton.abi.codec;

import baton.steps.bytes.MalformedBytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The last resort for the few JDK exceptions that keep private details, such as a bad pattern and
 * the index of its mistake. Their stack trace, cause and suppressed exceptions are left out.
 */
final class SerialisedThrowables {
  private static final ObjectInputFilter ONLY_THE_JDK =
      ObjectInputFilter.Config.createFilter("maxdepth=8;java.base/*;!*");

  private SerialisedThrowables() {}

  /**
   * @param isCanonical whether equal strings count as one. Otherwise the bytes show which of them
   *     are one object.
   */
  static byte[] write(Throwable thrown, boolean isCanonical) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new Bare(bytes, thrown, isCanonical)) {
      out.writeObject(thrown);
      out.flush();
      // One that refers to a class of the application's cannot be read back. One that keeps its
      // cause in a field of its own reads back as its own cause, which cannot be set again. Those
      // that 0.2.0 stored are so already, and must still be written.
      if (read(bytes.toByteArray()).getCause() != null && thrown.getCause() != thrown) {
        throw new Unencodable(thrown.getClass().getName(), false);
      }
    } catch (IOException | MalformedBytes e) {
      throw new Unencodable(thrown.getClass().getName(), false);
    }
    return bytes.toByteArray();
  }

  static Throwable read(byte[] bytes) {
    try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      in.setObjectInputFilter(ONLY_THE_JDK);
      return (Throwable) in.readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new MalformedBytes("cannot read an exception: " + e);
    }
  }

  private static final class Bare extends ObjectOutputStream {
    private final Throwable root;
    private final boolean isCanonical;
    private final Map<String, String> strings = new HashMap<>();

    Bare(OutputStream out, Throwable root, boolean isCanonical) throws IOException {
      super(out);
      this.root = root;
      this.isCanonical = isCanonical;
      enableReplaceObject(true);
    }

    @Override
    protected Object replaceObject(Object value) {
      return switch (value) {
        case StackTraceElement[] _ -> new StackTraceElement[0];
        case List<?> _ -> Collections.emptyList();
        // A cause that is the exception itself means that none has been set.
        case Throwable _ -> root;
        case String text when isCanonical -> strings.computeIfAbsent(text, first -> first);
        default -> value;
      };
    }
  }
}
