package baton.engine.schedule;

import baton.steps.EntityType;

/**
 * Ends a guess before its horizon. The last objects that a transaction comes to are often in its
 * hand already, so after one round's visits it sends scouts to those, and does not travel on.
 *
 * @param typeBits the classes, by number modulo 64, that a full guess still found after that round
 */
record Shortcut(int round, long typeBits) {
  static final Shortcut NONE = new Shortcut(-1, 0);

  boolean covers(EntityType type) {
    return (typeBits >>> type.number() & 1) != 0;
  }
}
