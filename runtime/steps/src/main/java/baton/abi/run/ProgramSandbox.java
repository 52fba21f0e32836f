package baton.abi.run;

import baton.Entity;
import baton.abi.EntityType;
import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.KindCensus;
import baton.abi.values.Context;
import baton.steps.Limits;
import baton.steps.calls.HiddenRun;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a program's code on private copies of its entities, with no host and no request. */
final class ProgramSandbox implements Sandbox {
  /** No visit ends here to empty an execution's lists, so it is replaced from time to time. */
  private static final int ENTITIES_FOR_AN_EXECUTION = 1_000;

  /** Each attempt may have these. A comparison of keys seldom needs a hundredth of them. */
  private static final long TURNS_FOR_AN_ATTEMPT = 10_000;

  /** The attempts on one entity share these besides, so that slow code cannot hold up a review. */
  private static final long SPARE_TURNS = 10 * Limits.DEFAULT.loopTurns();

  private final CompiledProgram program;
  private final Map<String, EntityType> types;
  private Execution execution;
  private long entityCount;
  private long spareTurns = SPARE_TURNS;

  /** Whether code has failed part of the way, and may have left the execution in any state. */
  private boolean hasFailed;

  ProgramSandbox(CompiledProgram program, Map<String, EntityType> types) {
    this.program = program;
    this.types = types;
    renewExecution();
  }

  private void renewExecution() {
    execution = new Execution(program, null);
    execution.values.open(program.codecs());
  }

  @Override
  public CodecTable codecs() {
    return program.codecs();
  }

  @Override
  public Map<String, Object> collectionsIn(
      String typeName, String key, byte[] state, BiConsumer<String, Object> viewer) {
    KindCensus census = KindCensus.showingUnmigrated(viewer);
    return decode(typeName, key, state, census, entity -> census.liveCollections(codecs(), entity));
  }

  @Override
  public Map<String, Object> valuesIn(
      String typeName, String key, byte[] state, Consumer<Object> viewer) {
    KindCensus census = KindCensus.withValues(viewer);
    return decode(typeName, key, state, census, _ -> census.liveValues());
  }

  @Override
  public long sizeOf(String typeName, String key, byte[] state) {
    return decode(typeName, key, state, null, entity -> ((CompiledEntity) entity).batonSizeBound);
  }

  @Override
  public Optional<Object> resultOf(String typeName, String key, byte[] state) {
    return decode(
        typeName,
        key,
        state,
        null,
        entity -> HiddenRun.of(entity).map(run -> run.status().result()));
  }

  private <T> T decode(
      String typeName, String key, byte[] state, KindCensus census, Function<Entity, T> result) {
    if (hasFailed || ++entityCount % ENTITIES_FOR_AN_EXECUTION == 0) {
      renewExecution();
    }
    execution.values.countDecodedIn(census);
    execution.journal.clear();
    spareTurns = SPARE_TURNS;
    Context outer = begin(Limits.DEFAULT.loopTurns());
    hasFailed = true;
    try {
      Entity entity = execution.stubs.stub(types.get(typeName), key);
      execution.values.decode(entity, state);
      hasFailed = false;
      return result.apply(entity);
    } finally {
      Context.install(outer);
    }
  }

  @Override
  public Optional<Boolean> attempt(BooleanSupplier test) {
    long turns = Math.min(Limits.DEFAULT.loopTurns(), TURNS_FOR_AN_ATTEMPT + spareTurns);
    Context outer = begin(turns);
    long hops = execution.possibleHops();
    try {
      boolean result = test.getAsBoolean();
      // The application may have caught what was thrown when it reached for an entity.
      if (execution.possibleHops() == hops && execution.meter.pending() == null) {
        return Optional.of(result);
      }
    } catch (OutOfMemoryError ours) {
      throw ours;
    } catch (Exception | Error thrown) {
      // The result is empty, whatever the application's code threw.
    } finally {
      spareTurns -= Math.clamp(execution.meter.turns() - TURNS_FOR_AN_ATTEMPT, 0, spareTurns);
      Context.install(outer);
    }
    hasFailed = true;
    return Optional.empty();
  }

  private Context begin(long loopTurns) {
    execution.depth = 0;
    execution.suspended = false;
    execution.journal.beginEpoch();
    execution.meter.begin(Limits.DEFAULT.withLoopTurns(loopTurns));
    execution.meter.limitDepth(program.depthLimit());
    return Context.install(execution);
  }
}
