package baton.abi.run;

import baton.abi.JdkNames;
import baton.abi.journal.MarkWord;
import baton.abi.values.Context;
import java.lang.reflect.Modifier;
import java.util.stream.Stream;

/**
 * Tells apart the locks without an ID in the replay of a {@linkplain Context#isLegacy legacy} jar.
 * Such a lock was borrowed when it was locked, unless its class adds fields, and then went by its
 * frozen mark. That moved the numbers of later borrows, which are stored, so a replay must do so
 * too.
 */
final class LegacyLocks {
  private LegacyLocks() {}

  static void beforeLocking(Object lock) {
    if (isPlain(lock.getClass()) && !MarkWord.isFrozen(MarkWord.of(lock))) {
      Execution.current().values.borrows.borrow(lock);
    }
  }

  static long keyOf(Object lock) {
    return isPlain(lock.getClass()) ? MarkWord.of(lock) : 0;
  }

  private static boolean isPlain(Class<?> type) {
    return JdkNames.isSubstitute(type)
        || (Stream.of(type.getDeclaredFields())
                .allMatch(field -> Modifier.isStatic(field.getModifiers()))
            && isPlain(type.getSuperclass()));
  }
}
