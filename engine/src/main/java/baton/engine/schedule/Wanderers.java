package baton.engine.schedule;

import baton.steps.EntityType;

/**
 * The classes whose objects were lately lent for one transaction, and then wanted by another. That
 * costs several rounds, so for a while they are not lent as {@link Belongings}.
 */
final class Wanderers {
  private static final int PREFIXES_REMEMBERED = 64;

  private final long[] lastPrefixByType;
  private long prefixNumber = PREFIXES_REMEMBERED;

  Wanderers(int typeCount) {
    lastPrefixByType = new long[typeCount];
  }

  void add(EntityType type) {
    lastPrefixByType[type.number()] = prefixNumber;
  }

  boolean contains(EntityType type) {
    return prefixNumber - lastPrefixByType[type.number()] < PREFIXES_REMEMBERED;
  }

  void prefixSettled() {
    prefixNumber++;
  }
}
