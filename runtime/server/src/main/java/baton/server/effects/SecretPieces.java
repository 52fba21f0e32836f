package baton.server.effects;

import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds secrets in a text by their pieces, since an echo may be cut short. Any thread may use it.
 */
final class SecretPieces {
  private final int leastChars;
  private final int pieceChars;
  private final Set<String> pieces = ConcurrentHashMap.newKeySet();

  /**
   * @param leastChars a shorter value is no secret, and hiding it would garble every text
   */
  SecretPieces(int leastChars, int pieceChars) {
    this.leastChars = leastChars;
    this.pieceChars = pieceChars;
  }

  static String withoutScheme(String header) {
    return header.replaceFirst("^(?i:Basic|Bearer|Token) +", "");
  }

  void add(String secret) {
    int length = Math.clamp(secret.length(), leastChars, pieceChars);
    for (int at = 0; at + length <= secret.length(); at++) {
      pieces.add(secret.substring(at, at + length));
    }
  }

  boolean isEmpty() {
    return pieces.isEmpty();
  }

  boolean areIn(String text) {
    return text.length() >= leastChars && pieces.stream().anyMatch(text::contains);
  }

  String hideIn(String text) {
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
}
