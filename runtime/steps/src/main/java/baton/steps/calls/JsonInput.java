package baton.steps.calls;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Reads one JSON value that came from outside. A refusal says what is wrong, and where. */
public final class JsonInput {
  /** Reads a whole value, which begins at the parser's next token. */
  public interface Reader<T> {
    T read(JsonParser json) throws IOException;
  }

  /** The parts of Jackson's messages that name its own settings, which no client can change. */
  private static final Pattern INTERNALS =
      Pattern.compile(
          " \\((start marker at|for \\w+ starting at|not recognized as) .*|: enable `.*"
              + "|, from `[^`]*`|(?<=') \\(code [^)]*\\)");

  /** UTF-16 without a byte-order mark is valid UTF-8, with a zero beside each ASCII character. */
  private static final String ZERO_CHARACTER = "CTRL-CHAR, code 0)";

  private static final String NOT_UTF_8 = "it must be UTF-8, with only ASCII outside its strings";

  private JsonInput() {}

  /**
   * Begins every factory whose parsers read data. They keep no table of the names that they have
   * seen: a map's keys can overflow it, by the process's seed and by what was parsed before, and
   * valid JSON then fails. Give them characters, since they would replace a malformed byte.
   */
  public static JsonFactoryBuilder factoryBuilder() {
    return new JsonFactoryBuilder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES);
  }

  /**
   * Runs the reader on UTF-8 text, which must hold nothing after the value.
   *
   * @param name what the value is, such as "the batch"
   * @throws BadCall if the text is not JSON
   */
  public static <T> T read(byte[] utf8, int offset, int length, String name, Reader<T> reader) {
    var text =
        new InputStreamReader(
            new ByteArrayInputStream(utf8, offset, length), StandardCharsets.UTF_8.newDecoder());
    try (JsonParser json = Catalogue.JSON.createParser(text)) {
      return read(json, name, reader);
    } catch (CharacterCodingException _) {
      throw BadCall.malformed("the body is not JSON: " + NOT_UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T read(char[] text, String name, Reader<T> reader) {
    try (JsonParser json = Catalogue.JSON.createParser(text)) {
      return read(json, name, reader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T read(JsonParser json, String name, Reader<T> reader) throws IOException {
    try {
      T value = reader.read(json);
      if (json.nextToken() != null) {
        throw BadCall.malformed(
            "there is more text after " + name + placeOf(json.currentTokenLocation()));
      }
      return value;
    } catch (JsonProcessingException e) {
      String place = placeOf(e.getLocation() == null ? json.currentLocation() : e.getLocation());
      String reason =
          e.getOriginalMessage().contains(ZERO_CHARACTER)
              ? NOT_UTF_8
              : INTERNALS.matcher(e.getOriginalMessage()).replaceAll("");
      throw BadCall.malformed("the body is not JSON" + place + ": " + reason);
    }
  }

  /** Whether the parser met one of its limits, or half of a surrogate pair in a name. */
  public static boolean mayRefuseValidJson(JsonProcessingException failure) {
    return failure instanceof StreamConstraintsException
        || failure.getOriginalMessage().contains("surrogate");
  }

  private static String placeOf(JsonLocation location) {
    return " at line " + location.getLineNr() + ", column " + location.getColumnNr();
  }
}
