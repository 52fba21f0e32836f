package baton.steps.upgrade;

import java.util.Set;

/**
 * The losses that whoever deploys has agreed to. Fields are named like {@code Buyer.email}.
 *
 * @param dropped fields that are removed, and whose stored values may go with them
 * @param leftEmpty new fields that may be zero or null in stored objects despite their initialisers
 * @param coversAll whether any field counts as named, as in development
 */
public record AcceptedLosses(Set<String> dropped, Set<String> leftEmpty, boolean coversAll) {
  public static final AcceptedLosses NONE = new AcceptedLosses(Set.of(), Set.of(), false);
  public static final AcceptedLosses ALL = new AcceptedLosses(Set.of(), Set.of(), true);

  boolean allowsDropping(String field) {
    return coversAll || dropped.contains(field);
  }

  boolean allowsLeavingEmpty(String field) {
    return coversAll || leftEmpty.contains(field);
  }
}
