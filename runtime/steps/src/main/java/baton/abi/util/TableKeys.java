package baton.abi.util;

import baton.Entity;
import baton.abi.MethodTest;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.abi.values.Context;
import baton.abi.values.HashEscapes;
import java.util.UUID;

/**
 * Hashes and compares the keys of a hash table. These hashes only choose buckets, and the
 * application never sees them.
 */
final class TableKeys {
  /**
   * Whether a class has no {@code hashCode} of its own, in which case the compiler gives it a
   * synthetic one. The JDK would hash such a key by its address, whatever its {@code equals} says.
   */
  private static final MethodTest HAS_DEFAULT_HASH =
      new MethodTest("hashCode", MethodTest::isDefault);

  private TableKeys() {}

  static boolean hasNoHashOfItsOwn(Object key) {
    return !(key instanceof String)
        && !(key instanceof Entity)
        && (key instanceof Tracked || Hashes.isAdder(key))
        && HAS_DEFAULT_HASH.get(key.getClass());
  }

  /**
   * Whether the key is permanently frozen, and so is hashed by its frozen mark, which all its
   * copies share.
   */
  static boolean isFiledByName(Object key) {
    return MarkWord.isFrozen(MarkWord.of(key))
        && !(Context.current() instanceof Context context
            && context.values.borrows.isOriginal(key));
  }

  static int hashOf(Object key) {
    if (!hasNoHashOfItsOwn(key)) {
      return ownHashOf(key);
    } else if (!isFiledByName(key)) {
      return System.identityHashCode(key);
    }
    long name = MarkWord.of(key);
    if (Context.current() instanceof Context context) {
      context.values.borrows.noteFiledBy(name);
    }
    return Long.hashCode(name);
  }

  /**
   * The same for a key whose hash an earlier request has paid for. It must still fit what the
   * request has left, so that a {@code hashCode} which never ends aborts.
   */
  static int unchargedHashOf(Object key) {
    if (!(Context.current() instanceof Context context)) {
      return hashOf(key);
    }
    long ticksLeft = context.meter.ticksLeft();
    long allocatedBytes = context.meter.allocatedBytes();
    int hash = hashOf(key);
    Context.current().meter.refundTo(ticksLeft, allocatedBytes);
    return hash;
  }

  private static int ownHashOf(Object key) {
    if (isOrdered(key) || key instanceof Integer) {
      return key.hashCode();
    }
    if (!(Context.current() instanceof Context context)) {
      return Hashes.of(key);
    }
    int outer = HashEscapes.beginTable(context);
    try {
      return Hashes.of(key);
    } finally {
      HashEscapes.endTable(context, outer);
    }
  }

  /**
   * Whether {@link #compare} takes this key. These are the usual keys whose hashes a client can
   * choose. They are equal only to their own kind, and comparing them runs no application code.
   */
  static boolean isOrdered(Object key) {
    return key instanceof String
        || key instanceof Long
        || key instanceof Entity
        || key instanceof UUID;
  }

  static int compare(Object first, Object second) {
    if (first.getClass() != second.getClass()) {
      return first.getClass().getName().compareTo(second.getClass().getName());
    }
    return switch (first) {
      case String text -> text.compareTo((String) second);
      case Long number -> number.compareTo((Long) second);
      case Entity entity -> entity.key().compareTo(((Entity) second).key());
      default -> ((UUID) first).compareTo((UUID) second);
    };
  }

  /** Whether the key can be hashed as soon as it is decoded, with no code of the application's. */
  static boolean isSimple(Object key) {
    return key == null
        || key instanceof String
        || key instanceof Integer
        || key instanceof Long
        || key instanceof Entity
        || key instanceof Enum
        || key instanceof UUID
        || key instanceof Character
        || hasNoHashOfItsOwn(key);
  }
}
