package baton;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Where entities live when the classes run uncompiled, as in a unit test. One for each thread. */
public final class World {
  private record Name(Class<?> type, String key) {}

  private static final ThreadLocal<World> CURRENT = ThreadLocal.withInitial(World::new);

  private final Map<Name, Entity> entities = new LinkedHashMap<>();
  private String requestId = "request";
  private Instant time = Instant.EPOCH;
  private RandomGenerator random = new Random(0);

  public static World current() {
    return CURRENT.get();
  }

  /** Gives this thread an empty world. */
  public static World reset() {
    CURRENT.remove();
    return current();
  }

  /** Sets what {@link Request} answers from now on. */
  public void beginRequest(String requestId, Instant time, RandomGenerator random) {
    this.requestId = requestId;
    this.time = time;
    this.random = random;
  }

  void add(Entity entity) {
    if (entities.putIfAbsent(new Name(entity.getClass(), entity.key()), entity) != null) {
      throw new AlreadyExists(entity.toString());
    }
  }

  <T extends Entity> T find(Class<T> type, String key) {
    return type.cast(entities.get(new Name(type, key)));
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
