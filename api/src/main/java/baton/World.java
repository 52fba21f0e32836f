package baton;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * Where entities live when the classes run uncompiled, as in a unit test. Each thread has a current
 * one. Nothing here is a transaction: the testkit adds rollback.
 */
public final class World {
  private record Name(Class<?> type, String key) {}

  private static final ThreadLocal<World> CURRENT = ThreadLocal.withInitial(World::new);

  private final Map<Name, Entity> entities = new HashMap<>();
  private final List<Entity> oldestFirst = new ArrayList<>();
  private String requestId = "request";
  private Instant time = Instant.EPOCH;
  private RandomGenerator random = new Random(0);
  private Abort abort;

  public static World current() {
    return CURRENT.get();
  }

  /** Gives this thread an empty world. */
  public static World reset() {
    CURRENT.remove();
    return current();
  }

  /** Makes this the thread's current world, and returns the one that was. */
  public World enter() {
    World previous = current();
    CURRENT.set(this);
    return previous;
  }

  /** Sets what {@link Request#id} answers from now on. */
  public void beginRequest(String requestId) {
    this.requestId = requestId;
    abort = null;
  }

  /** Sets what {@link Request} answers from now on. */
  public void beginRequest(String requestId, Instant time, RandomGenerator random) {
    beginRequest(requestId);
    this.time = time;
    this.random = random;
  }

  /** What has aborted this request, or null. Uncompiled code may have caught it and gone on. */
  public Abort abort() {
    return abort;
  }

  /** Why this key is refused, or null if it is not. Every way of running gives the same words. */
  public static String problemWithKey(String key) {
    return key == null || key.length() <= Entity.MAX_KEY_LENGTH
        ? null
        : "an entity key of " + key.length() + " characters, over " + Entity.MAX_KEY_LENGTH;
  }

  /** Every entity, oldest first. */
  public List<Entity> entities() {
    return Collections.unmodifiableList(oldestFirst);
  }

  /** Takes back the creation of all but the oldest {@code count} entities. */
  public void keepOldest(int count) {
    while (oldestFirst.size() > count) {
      Entity newest = oldestFirst.remove(oldestFirst.size() - 1);
      entities.remove(new Name(newest.getClass(), newest.key()));
    }
  }

  void add(Entity entity) {
    checkKey(entity.key());
    if (entities.putIfAbsent(new Name(entity.getClass(), entity.key()), entity) != null) {
      throw new AlreadyExists(entity.toString());
    }
    oldestFirst.add(entity);
  }

  <T extends Entity> T find(Class<T> type, String key) {
    checkKey(key);
    return type.cast(entities.get(new Name(type, key)));
  }

  private void checkKey(String key) {
    String problem = problemWithKey(key);
    if (problem != null) {
      LimitExceeded thrown = new LimitExceeded(problem);
      abort = abort == null ? thrown : abort;
      throw thrown;
    }
  }

  String requestId() {
    return requestId;
  }

  Instant time() {
    return time;
  }

  RandomGenerator random() {
    return random;
  }
}
