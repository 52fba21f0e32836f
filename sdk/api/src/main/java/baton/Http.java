package baton;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The request of an {@link HttpEffect}, such as {@code Http.post("charges", id,
 * "capture").form("amount", cents)}.
 *
 * <p>Each argument of a path is one segment. Every segment, name and value is encoded, so a user's
 * text stays text. What cannot be encoded makes {@code send} throw {@link
 * IllegalArgumentException}: a segment that is empty, "." or "..", half a surrogate pair, and a
 * header that is not printable ASCII. A null value leaves its parameter or header out.
 */
public final class Http {
  /** A kind, a name and a value for each part, as {@link HttpText} takes them. */
  private final List<String> parts = new ArrayList<>();

  private Object json;

  private Http(String method, Object[] segments) {
    add(HttpText.METHOD, "", method);
    for (Object segment : segments) {
      add(HttpText.SEGMENT, "", Objects.requireNonNull(segment, "a segment of the path"));
    }
  }

  public static Http get(Object... segments) {
    return new Http("GET", segments);
  }

  public static Http post(Object... segments) {
    return new Http("POST", segments);
  }

  public static Http put(Object... segments) {
    return new Http("PUT", segments);
  }

  public static Http patch(Object... segments) {
    return new Http("PATCH", segments);
  }

  public static Http delete(Object... segments) {
    return new Http("DELETE", segments);
  }

  public Http query(String name, Object value) {
    return add(HttpText.QUERY, name, value);
  }

  /** A header of the same name in the receiver's file takes its place. */
  public Http header(String name, Object value) {
    return add(HttpText.HEADER, name, value);
  }

  /** Adds a field to a body of the type {@code application/x-www-form-urlencoded}. */
  public Http form(String name, Object value) {
    return add(HttpText.FORM, name, value);
  }

  /** The body is the JSON form of that value, such as a record or a map. */
  public Http json(Object value) {
    json = Objects.requireNonNull(value, "value");
    return add(HttpText.JSON, "", "");
  }

  /** For Baton: what {@link HttpText#of} takes. */
  public String[] parts() {
    return parts.toArray(new String[0]);
  }

  /** For Baton: what was given to {@link #json}, or null. */
  public Object jsonBody() {
    return json;
  }

  private Http add(String kind, String name, Object value) {
    Objects.requireNonNull(name, "name");
    if (value != null) {
      String text = Objects.requireNonNull(value.toString(), "toString()");
      parts.add(kind);
      parts.add(name);
      parts.add(text);
    }
    return this;
  }
}
