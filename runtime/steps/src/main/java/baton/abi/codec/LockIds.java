package baton.abi.codec;

import baton.Entity;
import baton.abi.journal.MarkWord;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives IDs to the locks that could not draw one from a request. A transaction counts its holds by
 * a lock's ID, which all the lock's copies must share. The two halves of a read-write lock have one
 * negative ID. A half whose partner is unknown has a positive one.
 */
public final class LockIds {
  private static final ClassValue<Optional<Field>> ID = field("ErasedLock", "batonLockId");
  private static final ClassValue<Optional<Field>> READ_HALF =
      field("ReentrantReadWriteLock", "readLock");
  private static final ClassValue<Optional<Field>> WRITE_HALF =
      field("ReentrantReadWriteLock", "writeLock");

  private LockIds() {}

  /** Whether that is a class of locks, or of read-write locks. */
  static boolean concerns(Class<?> type) {
    return ID.get(type).isPresent() || READ_HALF.get(type).isPresent();
  }

  /**
   * Gives each of an entity's locks that has no ID one from the entity, its stored form and the
   * lock's place in that. So every worker gives the same, and a lock that has since left for
   * another entity has a different one. A frozen lock needs none, since it goes by its name.
   *
   * @return whether any lock got an ID
   */
  static boolean assignMissing(List<Object> decoded, Entity entity, byte[] state) {
    if (decoded.stream().noneMatch(LockIds::lacksId)) {
      return false;
    }
    long version = ((CompiledEntity) entity).batonTypeNumber;
    for (char each : entity.key().toCharArray()) {
      version = MarkWord.name(version, each);
    }
    for (byte each : state) {
      version = MarkWord.name(version, each);
    }
    int place = 0;
    for (Object pair : decoded) {
      if (lacksId(get(READ_HALF, pair)) && lacksId(get(WRITE_HALF, pair))) {
        long id = MarkWord.name(version, place++);
        setId(get(READ_HALF, pair), id);
        setId(get(WRITE_HALF, pair), id);
      }
    }
    for (Object lock : decoded) {
      if (lacksId(lock)) {
        setId(lock, MarkWord.name(version, place++) & Long.MAX_VALUE);
      }
    }
    return true;
  }

  /**
   * Replaces the IDs of the locks among the new parts of a cached value by their frozen names. The
   * value is computed once for each copy of its owner, and must have the same locks each time.
   */
  public static void deriveFromNames(List<Object> parts) {
    Map<Object, Long> replaced = new HashMap<>();
    for (Object part : parts) {
      if (get(ID, part) instanceof Long id) {
        setId(part, replaced.computeIfAbsent(id, _ -> MarkWord.of(part)));
      }
    }
  }

  private static boolean lacksId(Object value) {
    return get(ID, value) instanceof Long id && id == 0 && !MarkWord.isFrozen(MarkWord.of(value));
  }

  /** Null if the object is null, or has no such field. */
  private static Object get(ClassValue<Optional<Field>> fields, Object object) {
    Field field = object == null ? null : fields.get(object.getClass()).orElse(null);
    return field == null ? null : StoredClasses.read(field, object);
  }

  private static void setId(Object lock, long id) {
    try {
      ID.get(lock.getClass()).orElseThrow().setLong(lock, id);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Each jar has its own copy of the lock classes, so their fields are found by name. */
  private static ClassValue<Optional<Field>> field(String className, String name) {
    return new ClassValue<>() {
      @Override
      protected Optional<Field> computeValue(Class<?> type) {
        if (type.getName().equals("baton.library." + className)) {
          return Optional.ofNullable(StoredClasses.fieldsOf(type).get(name));
        }
        return type.getSuperclass() == null ? Optional.empty() : get(type.getSuperclass());
      }
    };
  }
}
