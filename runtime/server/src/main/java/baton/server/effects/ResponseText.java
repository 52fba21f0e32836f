package baton.server.effects;

import io.netty.handler.codec.http.HttpUtil;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The body of a response, decoded by the charset that it declares.
 *
 * @param fault why the text is not what the receiver meant, or null. The text is then fit only for
 *     an error message, unless the fault is in values.
 * @param isFaultInValues whether the text is a JSON object that is right but for the values with
 *     U+FFFD
 */
record ResponseText(String text, String fault, boolean isFaultInValues) {
  /** A member with such a name would be dropped, although the answer may want it. */
  private static final Pattern SPOILT_NAME = Pattern.compile("\uFFFD[^\"\uFFFD]*+\"\\s*+:");

  ResponseText(String text, String fault) {
    this(text, fault, false);
  }

  static ResponseText of(byte[] body, Function<String, Optional<String>> header) {
    if (body.length == 0) {
      return new ResponseText("", null);
    }
    String encoding = header.apply("Content-Encoding").orElse("");
    if (encoding.matches("(?i).*(gzip|deflate|compress|br|zstd).*")) {
      // It has no text. Its bytes could pass for an error page, as each zlib stream begins with x.
      return new ResponseText(
          "", "it has Content-Encoding " + encoding + ", which Baton did not ask for");
    }
    // A name that is unknown, such as utf8mb4, says no more than none.
    Charset charset =
        header
            .apply("Content-Type")
            .map(HttpUtil::getCharsetAsSequence)
            .map(name -> Charset.forName(name.toString().replaceAll("[\"'\\s]|,.*", ""), null))
            .orElse(StandardCharsets.UTF_8);
    try {
      return new ResponseText(charset.newDecoder().decode(ByteBuffer.wrap(body)).toString(), null);
    } catch (CharacterCodingException _) {
      String text = new String(body, charset);
      return new ResponseText(
          text,
          "it is not " + charset + "; its Content-Type must name its charset",
          text.stripLeading().startsWith("{") && !SPOILT_NAME.matcher(text).find());
    }
  }
}
