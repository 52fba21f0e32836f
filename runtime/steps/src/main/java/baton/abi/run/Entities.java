package baton.abi.run;

import baton.AlreadyExists;
import baton.Entity;
import baton.NotFound;
import baton.World;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.abi.codec.CompiledEntity;
import baton.abi.values.Context;
import java.util.Objects;
import java.util.Optional;

/** What calls of {@link Entity}'s own operations are compiled into. */
public final class Entities {
  private Entities() {}

  /** May suspend. */
  public static Entity get(Class<?> type, String key) {
    Execution execution = Execution.current();
    return get(execution, typeToGet(execution, type, key), key);
  }

  /**
   * Replaces a {@code get} whose result is called at once. It makes a reference without visiting
   * the entity, since the call will throw the same {@code NotFound} if it is missing.
   */
  public static Entity unchecked(Class<?> type, String key) {
    Execution execution = Execution.current();
    return execution.stubs.stub(typeToGet(execution, type, key), key);
  }

  /** Replaces {@code this} where it is used as a value, by a reference that has no state. */
  public static Entity referenceTo(Entity self) {
    Context context = Context.current();
    return context.stubs.stub(context.typeOf(self), self.key());
  }

  private static EntityType typeToGet(Execution execution, Class<?> type, String key) {
    checkKey(execution, key);
    EntityType known = execution.program.typeOf(type);
    if (known == null || key == null) {
      throw new NotFound(type.getSimpleName() + "/" + key);
    }
    return known;
  }

  static Entity get(Execution execution, EntityType type, String key) {
    Cell cell = lookUp(execution, type, key, Frame.GET);
    return cell == null ? null : LookupFrame.get(execution, cell);
  }

  /** May suspend. */
  public static Optional<Entity> find(Class<?> type, String key) {
    Execution execution = Execution.current();
    checkKey(execution, key);
    EntityType known = execution.program.typeOf(Objects.requireNonNull(type));
    if (known == null || key == null) {
      return Optional.empty();
    }
    Cell cell = lookUp(execution, known, key, Frame.FIND);
    return cell == null ? null : LookupFrame.find(execution, cell);
  }

  /**
   * Enters the cell, leaves it again and returns it. If it is on another worker, suspends and
   * returns null.
   */
  private static Cell lookUp(Execution execution, EntityType type, String key, int site) {
    Cell caller = execution.cell;
    if (!execution.enterToLookUp(type, key)) {
      execution.call(new LookupFrame(site));
      return null;
    }
    Cell found = execution.cell;
    execution.reenter(caller);
    return found;
  }

  /**
   * Replaces {@code super(key)} in an entity's constructor, which is already running in the cell
   * for that key.
   */
  public static void register(Entity created, String key) {
    Execution execution = Execution.current();
    checkKey(execution, key);
    Cell cell = execution.cell;
    if (!cell.key.equals(key)) {
      throw execution.meter.unsupported("the constructor of " + cell + " changed its key");
    } else if (cell.entity != null) {
      throw new AlreadyExists(cell.toString());
    }
    execution.requireNotDeleted();
    CompiledEntity entity = (CompiledEntity) created;
    execution.journal.create(cell, entity);
    if (entity.batonSizeBound == CompiledEntity.UNKNOWN_SIZE) {
      // Only an entity that has additions is measured when control leaves it.
      execution.journal.additions().addBytes(1);
    }
  }

  private static void checkKey(Execution execution, String key) {
    if (World.problemWithKey(key) instanceof String problem) {
      throw execution.meter.limitExceeded(problem);
    }
  }

  /**
   * Replaces {@code ==} on entities. Each reference to an entity is an object of its own, so they
   * are compared by class and key.
   */
  public static boolean same(Object first, Object second) {
    return first == second || (first instanceof Entity entity && entity.equals(second));
  }
}
