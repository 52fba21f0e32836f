package baton.abi.run;

import baton.Abort;
import baton.Entity;
import baton.abi.Cell;
import baton.abi.JdkNames;
import baton.abi.codec.KindCensus;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.OldObject;
import baton.abi.codec.OldObjects;
import baton.abi.codec.Unencodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Tracked;
import baton.abi.values.Context;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.PendingSummary;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.HiddenMembers;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.HiddenState;
import java.lang.reflect.InvocationTargetException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Turns a stored form that awaits migrations into the one that the present code would store.
 *
 * <p>The result depends on the bytes and the program alone. The work has its own meter, with fixed
 * limits, and no host or request. So it does not matter who decodes an entity first, or how often:
 * a request, a replay, an export and the deploy's trial all get the same. For one thread.
 */
final class Migrator {
  /** A migration may run beneath a request's own calls, or on a thread with an ordinary stack. */
  private static final int DEPTH = 200;

  /** No visit ends here to empty an execution's lists, so it is replaced from time to time. */
  private static final int ENTITIES_FOR_AN_EXECUTION = 1_000;

  private static final int ALLOCATION_IN_STATES = 4;
  private static final long ALWAYS_DUE = 1;

  private final CompiledProgram program;

  /** Null until it is needed, and after a failure, which may have left it in any state. */
  private Execution execution;

  private long entityCount;

  Migrator(CompiledProgram program) {
    this.program = program;
  }

  /**
   * @param census counts what the old form holds; may be null
   * @throws MigrationFailed if one of the migrations does
   */
  byte[] migrate(Cell cell, byte[] state, KindCensus census) {
    if (execution == null || ++entityCount % ENTITIES_FOR_AN_EXECUTION == 0) {
      execution = new Execution(program, null);
      execution.values.open(program.codecs());
    }
    Context outer = Context.install(execution);
    byte[] migrated = null;
    try {
      byte[] result = run(cell, state, census);
      // A run is moved once its fields and variables are in their present form.
      migrated = execution.awaitsMove(cell.entity) ? run(cell, result, null) : result;
      execution.journal.additions().clear();
      execution.journal.clear();
      return migrated;
    } finally {
      execution = migrated == null ? null : execution;
      Context.install(outer);
    }
  }

  private byte[] run(Cell cell, byte[] state, KindCensus census) {
    Facts facts = new Facts(0, 0, 0, 0, Limits.DEFAULT);
    execution.values.beginVisit(facts);
    execution.transaction.begin(facts, cell + "@" + program.codecs().dictionary().size());
    execution.meter.begin(Limits.DEFAULT);
    cell.entity = execution.stubs.stub(cell.type, cell.key);
    ValueReader reader = new ValueReader(program.codecs(), execution.stubs);
    reader.countIn(census);
    // No object is marked as part of a state, since the result is measured as a whole.
    OldObjects found = reader.readOldState(cell.entity, state, execution.journal.epoch());
    if (census != null) {
      census.beforeMigrations();
    }
    Limits limits = limitsFor(found.sizeBytes());
    execution.meter.begin(limits);
    execution.meter.limitDepth(program.depthLimit());
    List<OldObject> parts = found.partsFirst();
    execution.unmigrated = Collections.newSetFromMap(new IdentityHashMap<>());
    parts.forEach(old -> execution.unmigrated.add(old.object()));
    if (parts.isEmpty() && execution.awaitsMove(cell.entity)) {
      execution.cell = cell;
      execution.isMovingARun = true;
      attempt(cell.entity, HiddenRun.of(cell.entity).orElseThrow()::move);
      execution.isMovingARun = false;
    }
    for (OldObject old : parts) {
      // Other entities may hold copies of a part, which must all come out alike.
      execution.cell = old.object() == cell.entity ? cell : null;
      migrate(old, found);
    }
    if (HiddenRun.of(cell.entity).filter(run -> run.status().at() != null).isPresent()) {
      var _ = HiddenState.replaceTimer(cell.entity, ALWAYS_DUE); // Its condition may hold now.
    }
    Set<Object> remaining = Collections.newSetFromMap(new IdentityHashMap<>());
    ObjectVisitor noting =
        (value, _) -> {
          remaining.add(value);
          return true;
        };
    ByteWriter out = new ByteWriter(state.length);
    try {
      new ValueWriter(program.codecs())
          .begin(out, census == null ? ObjectVisitor.PLAIN : noting, limits.valueBytes())
          .forStorage()
          .writeState(cell.entity);
    } catch (Unencodable problem) {
      throw new MigrationFailed("the result cannot be stored: " + problem.getMessage(), problem);
    }
    if (census != null) {
      census.afterMigrations(remaining);
    }
    return out.toByteArray();
  }

  /** An entity that is past the default size already shows that the limits have been raised. */
  private static Limits limitsFor(long sizeBytes) {
    Limits usual = Limits.DEFAULT;
    long most = usual.valueBytes() + (sizeBytes > usual.valueBytes() ? sizeBytes : 0);
    return new Limits(
        usual.calls(),
        DEPTH,
        usual.loopTurns(),
        Math.max(usual.allocatedBytes(), ALLOCATION_IN_STATES * most),
        (int) Math.min(most, Integer.MAX_VALUE));
  }

  private void migrate(OldObject old, OldObjects stored) {
    Object object = old.object();
    execution.migrating = old;
    execution.unmigrated.remove(object);
    // From here on, a write to any other object that exists already makes an entry.
    execution.journal.beginEpoch();
    int savepoint = execution.journal.savepoint();
    attempt(
        object,
        () -> {
          old.migrate(Migrator::isHidden);
          if (old.isMadeAnew()) {
            requireUnchanged(stored, savepoint);
          }
          if (object instanceof Entity entity
              && HiddenState.summaryOf(entity).dueMillis() != PendingSummary.NONE) {
            execution.refuseIfMigrating("a timer");
          }
          old.finish(Migrator::isHidden, execution.values::freezeNew);
        });
  }

  /** A run's result is an ordinary value, which {@code result()} just reads. */
  private static boolean isHidden(String field) {
    return HiddenMembers.isField(field) && !field.equals(HiddenRun.RESULT_FIELD);
  }

  /** Whatever a constructor does to others, as to register its object, it has done long ago. */
  private void requireUnchanged(OldObjects stored, int savepoint) {
    if (execution.journal.savepoint() > savepoint
        && execution.journal.targetsSince(savepoint).stream().anyMatch(stored::includes)) {
      throw execution.meter.unsupported(
          "a constructor that changes a stored object. Copy that first, or write the migration as a method");
    }
  }

  private interface Step {
    void run() throws InvocationTargetException;
  }

  private void attempt(Object object, Step step) {
    long mark = setMark(object, execution.journal.epoch());
    execution.depth = 0;
    Throwable thrown = null;
    try {
      step.run();
    } catch (InvocationTargetException failure) {
      thrown = failure.getCause();
    } catch (Abort | IllegalArgumentException failure) {
      thrown = failure;
    }
    if (thrown instanceof VirtualMachineError ofThisWorker) {
      throw ofThisWorker;
    }
    // The application may have caught what was thrown at a limit.
    Throwable failure = execution.meter.pending() != null ? execution.meter.pending() : thrown;
    if (failure != null) {
      throw new MigrationFailed(
          "the migration of %s fails with %s"
              .formatted(JdkNames.nameForPeople(object.getClass()), describe(failure)),
          failure);
    }
    setMark(object, mark);
  }

  /** Returns the mark that it had. */
  private static long setMark(Object object, long mark) {
    long before = 0;
    if (object instanceof Tracked tracked) {
      before = tracked.batonMark();
      tracked.batonMark(mark);
    }
    return before;
  }

  /** Its message may be the application's code too. */
  private static String describe(Throwable failure) {
    try {
      return failure.toString();
    } catch (RuntimeException | Abort unprintable) {
      return failure.getClass().getName();
    }
  }
}
