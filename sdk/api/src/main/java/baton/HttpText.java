package baton;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Encodes an {@link Http} request as it is stored: a line with the method and the target, a line
 * for each header, an empty line, and the body. The target is empty, or begins with a slash or a
 * question mark. Plain and compiled code share this, and applications do not use it.
 */
public final class HttpText {
  /** The headers that only Baton may set. */
  public static final Pattern RESERVED_HEADER =
      Pattern.compile(
          "(?i)host|connection|content-length|transfer-encoding|accept-encoding|expect|upgrade"
              + "|idempotency-key|webhook-(id|timestamp|signature)");

  static final String METHOD = "method";
  static final String SEGMENT = "segment";
  static final String QUERY = "query";
  static final String HEADER = "header";
  static final String FORM = "form";
  static final String JSON = "json";

  private static final Pattern HEADER_NAME = Pattern.compile("[A-Za-z][\\w.-]*");
  private static final Pattern HEADER_VALUE = Pattern.compile("[ -~]*");

  /** Servers refuse more, and the effect would then be retried for ever. */
  private static final int MAX_HEAD_CHARS = 8 << 10;

  private static final int MAX_CHARS = 1 << 20;

  private String method;
  private final StringBuilder path = new StringBuilder();
  private final StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
  private final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final StringJoiner form = new StringJoiner("&");
  private boolean hasJson;

  private HttpText() {}

  /**
   * All of the request but a JSON body, which the caller appends.
   *
   * @throws IllegalArgumentException if it cannot be sent as it was meant
   */
  public static String of(String[] parts) {
    require(charsIn(parts) <= MAX_CHARS, "a request is over 1 MB");
    HttpText text = new HttpText();
    for (int i = 0; i < parts.length; i += 3) {
      text.add(parts[i], parts[i + 1], parts[i + 2]);
    }
    return text.finish();
  }

  public static long charsIn(String[] parts) {
    long count = 0;
    for (String part : parts) {
      count += part.length();
    }
    return count;
  }

  private void add(String kind, String name, String value) {
    switch (kind) {
      case METHOD -> method = value;
      case SEGMENT -> {
        require(!value.matches("\\.{0,2}"), "a segment of a path is empty, or one or two dots");
        path.append('/').append(encoded(value));
      }
      case QUERY -> query.add(encoded(name) + "=" + encoded(value));
      case FORM -> form.add(encoded(name) + "=" + encoded(value));
      case JSON -> hasJson = true;
      case HEADER -> {
        require(HEADER_NAME.matcher(name).matches(), "a header has no proper name");
        require(!RESERVED_HEADER.matcher(name).matches(), "only Baton may set the header " + name);
        require(HEADER_VALUE.matcher(value).matches(), name + " is not printable ASCII");
        require(headers.put(name, value) == null, "the header " + name + " is set twice");
      }
      default -> throw new IllegalArgumentException("a request has no part " + kind);
    }
  }

  private String finish() {
    boolean hasForm = form.length() > 0;
    require(!(hasForm && hasJson), "a request has both a form and JSON");
    if (hasForm || hasJson) {
      require(!method.equals("GET"), "a GET has no body");
      headers.putIfAbsent(
          "Content-Type", hasJson ? "application/json" : "application/x-www-form-urlencoded");
    }
    StringBuilder text = new StringBuilder(method + " " + path + query + "\n");
    headers.forEach((name, value) -> text.append(name).append(": ").append(value).append('\n'));
    require(text.length() <= MAX_HEAD_CHARS, "a request's path, query and headers are over 8 KB");
    return text.append('\n').append(form).toString();
  }

  /** A plus means a space only in some places, and "%20" does so in all. */
  private static String encoded(String text) {
    require(UTF_8.newEncoder().canEncode(text), "a request has half of a surrogate pair");
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
