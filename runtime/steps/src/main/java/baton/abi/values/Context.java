package baton.abi.values;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.EntityStubs;
import baton.abi.codec.KindCensus;
import baton.abi.codec.StubFactory;
import baton.abi.journal.Journal;
import baton.abi.meter.Meter;
import baton.abi.meter.TraversalBudget;
import baton.steps.release.CompilerRelease;
import java.util.List;

/**
 * What compiled code and the JDK's stand-ins need from the runner that is running them: its meter,
 * its journal and its rules for values. They are given no reference to it, and find it through
 * their thread with {@link #current}. There is one for each runner, which makes it current for the
 * length of a visit.
 */
public class Context {
  private static final ThreadLocal<Context> OF_OTHER_THREADS = new ThreadLocal<>();

  public final Meter meter = new Meter();
  public final TraversalBudget traversals = new TraversalBudget(meter);
  public final Journal journal = new Journal(meter);
  public final Values values = new Values(this);
  public final EntityStubs stubs;

  /** How many of the application's calls the running code lies beneath, on all workers together. */
  public int depth;

  /** Who gets the hash code that is being computed, as {@link HashEscapes} counts it. */
  int hashing;

  private final EntityType[] entityTypes;

  public Context(List<EntityType> entityTypes, StubFactory stubFactory) {
    this.entityTypes = entityTypes.toArray(EntityType[]::new);
    stubs = new EntityStubs(stubFactory);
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

  /**
   * False if the running transaction cannot hold a reference to a {@code Deletable}, so that what
   * it stores need not be searched for one.
   */
  public boolean hasMetDeletable() {
    return false;
  }

  /** The release that compiled the running jar. */
  public CompilerRelease compiler() {
    return CompilerRelease.NEWEST;
  }

  /** The same for this thread. Code that runs outside any jar behaves as the newest. */
  public static CompilerRelease runningCompiler() {
    return current() instanceof Context context ? context.compiler() : CompilerRelease.NEWEST;
  }

  /**
   * Whether Baton 0.2 compiled the running jar. Such a jar only replays logged requests and decodes
   * state, and must compute exactly what it did then.
   */
  public final boolean isLegacy() {
    return compiler() == CompilerRelease.V0_2;
  }

  public static boolean runsLegacyJar() {
    return runningCompiler() == CompilerRelease.V0_2;
  }

  /** Whether the running transaction is a read, of which no write will stay. */
  public boolean isRead() {
    return false;
  }

  /**
   * Repeats work that the transaction has paid for already, unless it has been aborted. It counts
   * towards no limit, since whether and when it is repeated depends on where the entities live.
   */
  public void repeat(Runnable work) {
    int outerDepth = depth;
    depth = 0;
    if (meter.pending() == null) {
      traversals.add(meter.unlimited(work));
    }
    depth = outerDepth;
  }

  /** Notes that a hash code of that class may end up in stored state. */
  protected void noteEscapedHash(Class<?> type) {}

  /** Whether it is a run at a wait from which a migration takes it. */
  protected boolean awaitsMove(Entity decoded) {
    return false;
  }

  /** The form that the present code would store for a state that awaits migrations. */
  protected byte[] migrate(Entity stub, byte[] state, KindCensus census) {
    throw new IllegalStateException("only a program has migrations");
  }

  public final EntityType entityType(int number) {
    return entityTypes[number];
  }

  public final EntityType typeOf(Entity entity) {
    return entityTypes[((CompiledEntity) entity).batonTypeNumber];
  }

  /**
   * A number that differs between transactions, from which the frozen marks of borrowed objects are
   * made. Such marks can be stored, so it does not depend on the position: a request that is tried
   * again in a later batch makes the same state.
   */
  public long transactionName() {
    return 0;
  }

  /** Enters a method, and returns its depth. */
  public final int descend() {
    meter.descendFrom(depth);
    return ++depth;
  }

  /**
   * How many calls to other entities and look-ups the transaction has made. Each of them may have
   * been remote, so code that must not span a hop checks that this has not changed.
   */
  public long possibleHops() {
    return 0;
  }
}
