package baton;

import java.util.List;
import java.util.Map;

/**
 * The signed-in user who sent a request, as a worker has verified.
 *
 * @param subject never changes for one user, so it suits as a key
 * @param claims those of the token, by name. An array has its elements, and any other claim one
 *     value. A value that is no string is in its JSON form
 */
public record Caller(String subject, Map<String, List<String>> claims) {
  /** A user with no claims, for a test. */
  public static Caller named(String subject) {
    return new Caller(subject, Map.of());
  }

  /** Whether that claim is the value, or an array that has it. */
  public boolean has(String claim, String value) {
    return claims.getOrDefault(claim, List.of()).contains(value);
  }
}
