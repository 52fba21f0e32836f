package baton.engine.scheduler.origin;

import baton.abi.EntityType;
import java.util.ArrayList;
import java.util.List;

/**
 * How one key is put together from the texts of a request, which are its ID and its arguments.
 *
 * @param pieces are joined in order
 */
record KeyPattern(EntityType type, List<Piece> pieces) {
  /** The request's text of that index, or else the literal if that is not null. */
  record Piece(String literal, int index) {
    String in(List<String> texts) {
      return literal != null ? literal : index < texts.size() ? texts.get(index) : "";
    }
  }

  /**
   * Explains the key from left to right by the longest text that fits, and the rest as literals.
   */
  static KeyPattern of(EntityType type, String key, List<String> texts) {
    List<Piece> pieces = new ArrayList<>();
    int literalStart = 0;
    for (int at = 0; at <= key.length(); ) {
      int index = longestAt(key, at, texts);
      if (literalStart < at && (index >= 0 || at == key.length())) {
        pieces.add(new Piece(key.substring(literalStart, at), 0));
      }
      if (index < 0) {
        at++;
      } else {
        pieces.add(new Piece(null, index));
        at += texts.get(index).length();
        literalStart = at;
      }
    }
    return new KeyPattern(type, pieces);
  }

  String keyFor(List<String> texts) {
    if (pieces.size() == 1) {
      return pieces.getFirst().in(texts);
    }
    StringBuilder key = new StringBuilder(32);
    for (Piece piece : pieces) {
      key.append(piece.in(texts));
    }
    return key.toString();
  }

  /** Returns -1 if no text is there. */
  private static int longestAt(String key, int at, List<String> texts) {
    int longest = -1;
    int length = 0;
    for (int index = 0; index < texts.size(); index++) {
      if (texts.get(index).length() > length && key.startsWith(texts.get(index), at)) {
        longest = index;
        length = texts.get(index).length();
      }
    }
    return longest;
  }
}
