package baton.abi.codec;

import baton.abi.journal.MarkWord;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Remembers the exceptions that were given null as their cause. Such an exception refuses a later
 * {@code initCause}, and so must its copy, but the JDK has no way to tell it from one that was
 * given no cause. Only a program that calls {@code initCause} notes any.
 */
public final class NullCauses {
  private static final Set<MarkWord.Key> NOTED = ConcurrentHashMap.newKeySet();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private NullCauses() {}

  /** After an exception has been given its cause, by a constructor or by {@code initCause}. */
  public static void causeGiven(Throwable exception) {
    // Any other class may override getCause, and cannot be copied anyway.
    boolean isNull =
        exception instanceof EncodableThrowable own
            ? own.batonCause() == null
            : exception.getClass().getClassLoader() == null && exception.getCause() == null;
    if (isNull) {
      for (Reference<?> gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
        NOTED.remove((MarkWord.Key) gone);
      }
      NOTED.add(new MarkWord.Key(exception, COLLECTED));
    }
  }

  public static boolean has(Throwable exception) {
    return !NOTED.isEmpty() && NOTED.contains(new MarkWord.Key(exception, null));
  }
}
