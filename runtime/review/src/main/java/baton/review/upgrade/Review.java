package baton.review.upgrade;

import java.util.List;

/**
 * What a deploy would do.
 *
 * @param changes to workflows and stored data, each a sentence
 * @param obstacles why it must not happen, each a sentence; empty if it may
 * @param code what to log: the given jar, and all that it must know of earlier versions
 * @param search what the state must still be searched for
 * @param warnings lines that say why it could not be undone, and which kept code it drops
 * @param effectNames the classes of effects that the new code has
 */
public record Review(
    List<String> changes,
    List<String> obstacles,
    byte[] code,
    SearchPlan search,
    List<String> warnings,
    List<String> effectNames) {
  public static final String STILL_MIGRATING =
      "Some objects still await the last deploy's migration. The leader is storing them anew, so try again later.";

  public Review(List<String> changes, List<String> obstacles, byte[] code, SearchPlan search) {
    this(changes, obstacles, code, search, List.of(), List.of());
  }
}
