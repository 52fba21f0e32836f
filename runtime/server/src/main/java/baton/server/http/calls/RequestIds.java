package baton.server.http.calls;

import baton.server.http.exchange.Refusal;

/** The contract's rule for request IDs. */
public final class RequestIds {
  public static final Refusal INVALID =
      Refusal.malformed("a request ID is 1 to 128 printable ASCII characters");

  private static final int MAX_CHARS = 128;

  private RequestIds() {}

  public static boolean isValid(String id) {
    if (id == null || id.isEmpty() || id.length() > MAX_CHARS) {
      return false;
    }
    for (int i = 0; i < id.length(); i++) {
      if (id.charAt(i) < ' ' || id.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }
}
