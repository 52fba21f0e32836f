package baton;

import java.util.Objects;
import java.util.Optional;

/** A durable object, named by its concrete class and its key. It may live on any machine. */
public abstract class Entity {
  /**
   * The most characters in a key, as {@link String#length} counts them. Creating or looking up an
   * entity with a longer one aborts the request with {@link LimitExceeded}.
   */
  public static final int MAX_KEY_LENGTH = 1_024;

  private final String key;

  /** Creates the entity, or throws {@link AlreadyExists}. */
  protected Entity(String key) {
    this.key = Objects.requireNonNull(key, "key");
    World.current().add(this);
  }

  /** Selects the constructor that creates nothing. */
  protected enum Unregistered {
    INSTANCE
  }

  /** For Baton's compiled code only: makes a reference without creating the entity. */
  protected Entity(String key, Unregistered marker) {
    this.key = key;
  }

  public final String key() {
    return key;
  }

  /** Returns the entity of exactly this class, or throws {@link NotFound}. */
  public static <T extends Entity> T get(Class<T> type, String key) {
    return find(type, key).orElseThrow(() -> new NotFound(type.getSimpleName() + "/" + key));
  }

  public static <T extends Entity> Optional<T> find(Class<T> type, String key) {
    return Optional.ofNullable(World.current().find(type, key));
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof Entity that && getClass() == that.getClass() && key.equals(that.key);
  }

  @Override
  public final int hashCode() {
    return 31 * getClass().getName().hashCode() + key.hashCode();
  }

  @Override
  public final String toString() {
    return getClass().getSimpleName() + "/" + key;
  }
}
