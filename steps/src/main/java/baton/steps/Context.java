package baton.steps;

import baton.Entity;
import baton.steps.journal.Journal;
import baton.steps.meter.Meter;
import baton.steps.values.Values;
import java.util.ArrayList;
import java.util.List;

/**
 * What compiled code and the JDK's stand-ins need from the runner that is running them. There is
 * one for each runner, and a runner makes its own current for the length of a visit.
 */
public class Context {
  private static final int MOST_REFERENCES = 16;
  private static final ThreadLocal<Context> OF_OTHER_THREADS = new ThreadLocal<>();

  public final Meter meter = new Meter();
  public final Journal journal = new Journal(meter);
  public final Values values = new Values(this);

  /** The first few shells made in this visit: a hint of where the transaction may go. */
  public final List<Entity> references = new ArrayList<>();

  private final EntityType[] entityTypes;
  private final Shells shells;

  public Context(List<EntityType> entityTypes, Shells shells) {
    this.entityTypes = entityTypes.toArray(EntityType[]::new);
    this.shells = shells;
  }

  /** Null when no runner is at work on this thread. */
  public static Context current() {
    return Thread.currentThread() instanceof RunnerThread thread
        ? thread.context
        : OF_OTHER_THREADS.get();
  }

  /** Makes that context, or none, current on this thread, and returns the one that was. */
  public static Context install(Context context) {
    Context previous = current();
    if (Thread.currentThread() instanceof RunnerThread thread) {
      thread.context = context;
    } else {
      OF_OTHER_THREADS.set(context);
    }
    return previous;
  }

  /** The cell of the entity whose code is running, or null. */
  public Cell cell() {
    return null;
  }

  public final EntityType entityType(int number) {
    return entityTypes[number];
  }

  public final EntityType typeOf(Entity entity) {
    return entityTypes[((CompiledEntity) entity).batonTypeNumber];
  }

  /** An instance that has its key and nothing else. It serves as a reference to that entity. */
  public final Entity shell(EntityType type, String key) {
    Entity shell = shells.shell(type.number(), key);
    if (references.size() < MOST_REFERENCES) {
      references.add(shell);
    }
    return shell;
  }
}
