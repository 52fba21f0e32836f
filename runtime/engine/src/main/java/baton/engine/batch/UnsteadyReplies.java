package baton.engine.batch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import baton.steps.calls.Errors;
import java.util.regex.Pattern;

/**
 * The replies whose wording 0.4.0 took from its own process. It matters only for batches without
 * {@link ReplyNote}s, whose one digest cannot tell such a difference from another.
 */
public final class UnsteadyReplies {
  /** A class loader or a lambda, which the JVM names by address, or the fields of a parsed date. */
  private static final Pattern WORDS =
      Pattern.compile("loader '|\\$\\$Lambda|java\\.time\\.format\\.Parsed|Conflict found: ");

  private UnsteadyReplies() {}

  public static boolean includesAbort(byte[] errorJson) {
    return Errors.mayBeWordedByTheJdk(errorJson)
        && WORDS.matcher(new String(errorJson, ISO_8859_1)).find();
  }

  /** A description said that two empty arrays were one, unless an entity had been decoded since. */
  public static boolean includesResult(byte[] body) {
    String text = new String(body, ISO_8859_1);
    return text.indexOf("[]") != text.lastIndexOf("[]") || text.contains("loader '");
  }
}
