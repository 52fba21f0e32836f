package baton;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The contract's API, written again from its text, so that the judge shares no code with Baton. */
public abstract class Entity {
  static final Map<String, Entity> ALL = new HashMap<>();

  private final String key;

  protected Entity(String key) {
    this.key = key;
    if (ALL.putIfAbsent(toString(), this) != null) {
      throw new AlreadyExists(toString());
    }
    Undo.created(this);
  }

  public final String key() {
    return key;
  }

  public static <T extends Entity> Optional<T> find(Class<T> type, String key) {
    return Optional.ofNullable(type.cast(ALL.get(type.getSimpleName() + "/" + key)));
  }

  public static <T extends Entity> T get(Class<T> type, String key) {
    return find(type, key).orElseThrow(() -> new NotFound(type.getSimpleName() + "/" + key));
  }

  @Override
  public final String toString() {
    return getClass().getSimpleName() + "/" + key;
  }
}
