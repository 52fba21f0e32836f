package baton.steps.calls;

import baton.steps.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Keeps a short text under a request ID. A note is a call of a workflow that no application can
 * have, so every release runs it alike: it aborts with no effect, and its stored reply has the
 * text.
 */
public final class Notes {
  private static final String TEXT = "[\\w-]{1,100}";
  private static final Pattern IN_A_REPLY = Pattern.compile("\\(a note: (" + TEXT + ")\\)");

  private Notes() {}

  public static boolean isValid(String text) {
    return text.matches(TEXT);
  }

  public static byte[] callOf(String text) {
    return new ByteWriter().writeByte(0).writeString("(a note: " + text + ")").toByteArray();
  }

  /** Empty if the reply is that of another call. */
  public static Optional<String> textIn(byte[] replyBody) {
    return IN_A_REPLY
        .matcher(new String(replyBody, StandardCharsets.UTF_8))
        .results()
        .map(found -> found.group(1))
        .findFirst();
  }
}
