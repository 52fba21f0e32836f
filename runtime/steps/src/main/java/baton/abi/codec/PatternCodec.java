package baton.abi.codec;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A pattern is equal only to itself, so unlike the JDK's other values it has an identity. */
final class PatternCodec extends TypeCodec {
  private static final Pattern LATE_FLAGS =
      Pattern.compile("(?s)(?:\\(\\?[-a-zA-Z]+\\))*+.+?\\(\\?[-a-zA-Z]+\\)");
  private static final Pattern SPACE = Pattern.compile("\\s");
  private static final Pattern SPACE_OR_COMMENT = Pattern.compile("\\s|(?<!\\\\)#.*");

  PatternCodec() {
    super(true, false);
  }

  /** A pattern tells only the flags in force at its end, and not those that it began with. */
  @Override
  void writeHead(ValueWriter out, Object value) {
    Pattern pattern = (Pattern) value;
    if (LATE_FLAGS.matcher(pattern.pattern()).lookingAt()) {
      out.refuse(pattern, "pattern that changes its flags after its start");
    }
    out.writeParsedText(pattern.pattern());
    out.writeInt(hasSpacedLateFlags(pattern) ? initialFlags(pattern) : pattern.flags());
  }

  /** With comments, white space may stand even inside a group of flags. */
  private static boolean hasSpacedLateFlags(Pattern pattern) {
    String text = pattern.pattern();
    return (pattern.flags() & Pattern.COMMENTS) != 0
        && Stream.of(SPACE, SPACE_OR_COMMENT)
            .anyMatch(gap -> LATE_FLAGS.matcher(gap.matcher(text).replaceAll("")).lookingAt());
  }

  /** Only its serialised form tells them. That ends with the flags, and then the text. */
  private static int initialFlags(Pattern pattern) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new WithoutText(bytes)) {
      out.writeObject(pattern);
    } catch (IOException inMemory) {
      throw new UncheckedIOException(inMemory);
    }
    return ByteBuffer.wrap(bytes.toByteArray()).getInt(bytes.size() - 1 - Integer.BYTES);
  }

  /** Writes a null, which takes one byte, for each string. */
  private static final class WithoutText extends ObjectOutputStream {
    WithoutText(OutputStream out) throws IOException {
      super(out);
      enableReplaceObject(true);
    }

    @Override
    protected Object replaceObject(Object value) {
      return value instanceof String ? null : value;
    }
  }

  @Override
  Object readHead(ValueReader in) {
    return Pattern.compile(in.read(), in.readInt());
  }
}
