package baton.steps.run;

import baton.steps.codec.StaticsDigest;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Sees which static initialiser changes which static. Each says when it begins and ends, and
 * whatever differs between two such moments is the work of the one that ran in between. Only the
 * compiler watches, once. On a worker the calls do nothing.
 */
public final class InitialiserWatch {
  /** One class's initialiser changed a static of another, or what it holds. Names are binary. */
  public record Change(String writer, String owner, String field) {}

  private static final ScopedValue<InitialiserWatch> CURRENT = ScopedValue.newInstance();

  private final StaticsDigest digest = new StaticsDigest();
  private final Deque<Class<?>> running = new ArrayDeque<>();
  private final Map<Field, ByteBuffer> digests = new LinkedHashMap<>();
  private final Set<Change> changes = new LinkedHashSet<>();

  private InitialiserWatch() {}

  /** Loads the jar. If it cannot be loaded, that is left for whoever deploys it to report. */
  public static Set<Change> changesIn(byte[] jar) {
    InitialiserWatch watch = new InitialiserWatch();
    try {
      var _ = ScopedValue.where(CURRENT, watch).call(() -> Programs.load(jar));
    } catch (IllegalArgumentException cannotBeLoaded) {
      return Set.of();
    }
    return watch.changes;
  }

  public static void begin(Class<?> type) {
    if (CURRENT.isBound()) {
      CURRENT.get().compare();
      CURRENT.get().add(type);
    }
  }

  public static void end() {
    if (CURRENT.isBound()) {
      CURRENT.get().compare();
      CURRENT.get().running.pop();
    }
  }

  /** Follows a read of a static whose object changes as it is used, which no digest can show. */
  public static void use(String owner, String field) {
    if (CURRENT.isBound()) {
      CURRENT.get().note(owner, field);
    }
  }

  private void add(Class<?> type) {
    running.push(type);
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
        digests.put(field, digest.of(field));
      }
    }
  }

  private void compare() {
    if (running.isEmpty()) {
      return;
    }
    for (Map.Entry<Field, ByteBuffer> entry : digests.entrySet()) {
      Field field = entry.getKey();
      ByteBuffer now = digest.of(field);
      if (!now.equals(entry.setValue(now))) {
        note(field.getDeclaringClass().getName(), field.getName());
      }
    }
  }

  private void note(String owner, String field) {
    if (running.peek() instanceof Class<?> writer && !writer.getName().equals(owner)) {
      changes.add(new Change(writer.getName(), owner, field));
    }
  }
}
