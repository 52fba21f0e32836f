package baton.server.effects;

import java.util.BitSet;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Hides the secrets that a receiver echoes in an error. It looks for pieces of them, since an echo
 * may be cut short or escaped.
 */
final class Redactor {
  private static final int PIECE_CHARS = 8;

  /** A shorter value is no secret, and hiding it would garble every text. */
  private static final int MIN_SECRET_CHARS = 4;

  /** No error is shown at greater length. */
  private static final int MAX_TEXT_CHARS = 1_000;

  /** A segment of a path that is so long may be a secret, as in a chat service's webhook. */
  private static final int SECRET_SEGMENT_CHARS = 24;

  private static final Set<String> PUBLIC_HEADERS = Set.of("accept", "content-type", "user-agent");

  private final Set<String> pieces = ConcurrentHashMap.newKeySet();

  Redactor(Collection<Destination> destinations) {
    for (Destination destination : destinations) {
      addHeaders(destination.headers());
      if (destination.url().getRawQuery() instanceof String query) {
        add(query);
      }
      for (String segment : destination.url().getRawPath().split("/", -1)) {
        if (segment.length() >= SECRET_SEGMENT_CHARS) {
          add(segment);
        }
      }
    }
  }

  /** Any thread may add more. */
  void addHeaders(Map<String, String> headers) {
    headers.forEach(this::addHeader);
  }

  String redact(String whole) {
    String text = whole.substring(0, Math.min(whole.length(), MAX_TEXT_CHARS));
    BitSet hidden = new BitSet();
    for (String piece : pieces) {
      for (int at = text.indexOf(piece); at >= 0; at = text.indexOf(piece, at + 1)) {
        hidden.set(at, at + piece.length());
      }
    }
    StringBuilder shown = new StringBuilder();
    int from = 0;
    for (int at; (at = hidden.nextSetBit(from)) >= 0; from = hidden.nextClearBit(at)) {
      shown.append(text, from, at).append("[secret]");
    }
    return shown.append(text, from, text.length()).toString();
  }

  private void addHeader(String name, String value) {
    if (!PUBLIC_HEADERS.contains(name.toLowerCase(Locale.ROOT))
        && !value.equals(Destination.KEY_PLACEHOLDER)) {
      add(value.replaceFirst("^(?i:Basic|Bearer|Token) +", ""));
    }
  }

  private void add(String secret) {
    int length = Math.clamp(secret.length(), MIN_SECRET_CHARS, PIECE_CHARS);
    for (int at = 0; at + length <= secret.length(); at++) {
      pieces.add(secret.substring(at, at + length));
    }
  }
}
