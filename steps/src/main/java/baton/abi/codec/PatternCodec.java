package baton.abi.codec;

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
    if (hasLateFlags(pattern)) {
      out.refuse(pattern, "pattern that changes its flags after its start");
    }
    out.writeParsedText(pattern.pattern());
    out.writeInt(pattern.flags());
  }

  /** With comments, white space may stand even inside a group of flags. */
  private static boolean hasLateFlags(Pattern pattern) {
    String text = pattern.pattern();
    if (LATE_FLAGS.matcher(text).lookingAt()) {
      return true;
    }
    return (pattern.flags() & Pattern.COMMENTS) != 0
        && Stream.of(SPACE, SPACE_OR_COMMENT)
            .anyMatch(gap -> LATE_FLAGS.matcher(gap.matcher(text).replaceAll("")).lookingAt());
  }

  @Override
  Object readHead(ValueReader in) {
    return Pattern.compile(in.read(), in.readInt());
  }
}
