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
import java.util.List;

/**
 * The last resort for the few JDK exceptions that keep private details, such as a bad pattern and
 * the index of its mistake. Their stack trace, cause and suppressed exceptions are left out.
 */
final class SerialisedThrowables {
  private static final ObjectInputFilter ONLY_THE_JDK =
      ObjectInputFilter.Config.createFilter("maxdepth=8;java.base/*;!*");

  private SerialisedThrowables() {}

  static byte[] write(Throwable thrown) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new Bare(bytes, thrown)) {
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

    Bare(OutputStream out, Throwable root) throws IOException {
      super(out);
      this.root = root;
      enableReplaceObject(true);
    }

    @Override
    protected Object replaceObject(Object value) {
      return switch (value) {
        case StackTraceElement[] _ -> new StackTraceElement[0];
        case List<?> _ -> Collections.emptyList();
        // A cause that is the exception itself means that none has been set.
        case Throwable _ -> root;
        default -> value;
      };
    }
  }
}
