package baton.simulator.scheduler;

import baton.Entity;
import baton.abi.EntityType;
import baton.abi.codec.CompiledEntity;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.Manifest;
import baton.engine.scheduler.common.BatchReport;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.steps.Limits;
import baton.steps.Runner;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What outlives a simulated generation: the committed batches, and the latest snapshot. */
public final class SchedulerHistory {
  public static final long FINGERPRINT_KEY = 0x5EED;

  private Program program;
  private final TreeMap<Long, SchedulerSimulator.Logged> batches = new TreeMap<>();
  private final Map<String, SubmissionReply> gapReplies = new HashMap<>();

  /** By first position, those of the batches that are reported and not yet listed. */
  private final Map<Long, byte[]> inputs = new HashMap<>();

  private final ReportedSources sources = new ReportedSources();
  private Map<StateKey, byte[]> snapshot = new HashMap<>();

  /** Null unless the last generation has crashed, and has not been recovered. */
  private RepairAudit repair;

  private boolean isChecked = true;
  private boolean hasDeployed;
  private long snapshotPosition;
  private long settledPosition;
  private Batch next = new Batch(0, 0, 0, 0, Limits.DEFAULT);

  public SchedulerHistory(Program program) {
    this.program = program;
  }

  /**
   * One that starts from the state in that map, and applies its snapshots there. It runs nothing
   * itself, so all that the program is asked to do is the scheduler's work.
   */
  static SchedulerHistory unchecked(Program program, Map<StateKey, byte[]> stored, Batch first) {
    SchedulerHistory history = new SchedulerHistory(program);
    history.isChecked = false;
    history.snapshot = stored;
    history.snapshotPosition = first.firstPosition();
    history.settledPosition = first.firstPosition();
    history.next = first;
    return history;
  }

  long settledPosition() {
    return settledPosition;
  }

  /** Changes the code, which is allowed only with nothing left to replay. */
  public void deploy(Program code) {
    if (!isAllInSnapshot()) {
      throw new IllegalStateException("input is left to replay");
    }
    program = code;
    hasDeployed = true;
  }

  public Program program() {
    return program;
  }

  /** The settled batches from that position on, in order and with no gaps. */
  public Collection<SchedulerSimulator.Logged> settledFrom(long position) {
    return batches.subMap(position, settledPosition).values();
  }

  public boolean isCommitted(long position) {
    return batches.floorEntry(position) instanceof Map.Entry<Long, SchedulerSimulator.Logged> below
        && position < below.getValue().endPosition();
  }

  /** That of a wake or an answer which has been replayed, did nothing and so left no record. */
  public Optional<SubmissionReply> gapReplyTo(String requestId) {
    return Optional.ofNullable(gapReplies.get(requestId));
  }

  public Map<StateKey, byte[]> snapshot() {
    return snapshot;
  }

  /** Whether the snapshot holds every position that was given out. */
  public boolean isAllInSnapshot() {
    return snapshotPosition == next.firstPosition();
  }

  void reported(BatchReport report) {
    inputs.put(report.firstPosition(), report.input());
    sources.add(report, settledPosition);
  }

  void commit(Manifest manifest) {
    for (Manifest.Listed listed : manifest.batches()) {
      List<BatchPart> parts =
          List.of(
              BatchPart.decode(
                  Objects.requireNonNullElse(inputs.remove(listed.firstPosition()), new byte[0])));
      batches.put(
          listed.firstPosition(),
          new SchedulerSimulator.Logged(
              manifest.batchOf(listed), listed.endPosition(), parts, listed.digest()));
    }
    settledPosition = manifest.settledPosition();
    next = manifest.next();
  }

  /**
   * Checks that a crash now would be recovered, although some batches are committed out of order.
   */
  void requireRecoverable() {
    if (isChecked && batches.ceilingKey(settledPosition) != null) {
      var _ = replayTo(next.firstPosition());
    }
  }

  /**
   * The parts must come to the bytes that a replay up to that position gives, or to an earlier form
   * of them.
   */
  void commitSnapshot(long position, List<List<Change>> parts) {
    Map<StateKey, byte[]> replayed = isChecked ? replayTo(position) : null;
    Map<StateKey, byte[]> before = isChecked ? new HashMap<>(snapshot) : null;
    Collection<SchedulerSimulator.Logged> since =
        batches.subMap(snapshotPosition, position).values();
    parts.forEach(part -> InOrderReplay.apply(part, snapshot));
    snapshotPosition = position;
    if (!isChecked) {
      return;
    }
    requireAsReplayed("the snapshot at " + position, before, replayed, since);
  }

  /** The next recovery is made that way too. */
  void auditRecoveryWith(RepairAudit audit) {
    repair = audit;
  }

  private void requireAsReplayed(
      String what,
      Map<StateKey, byte[]> before,
      Map<StateKey, byte[]> replayed,
      Collection<SchedulerSimulator.Logged> since) {
    // The pages of an index depend on the order of changes, so it is judged by what it lists.
    Stream.concat(replayed.keySet().stream(), snapshot.keySet().stream())
        .filter(key -> !key.isIndex() && !Arrays.equals(replayed.get(key), snapshot.get(key)))
        .filter(key -> !mayKeepEarlierForm(key, before.get(key), replayed.get(key), since))
        .findAny()
        .ifPresent(
            key -> {
              throw new AssertionError(what + " differs from a replay in " + key);
            });
  }

  /**
   * An entity that is changed and changed back may keep the bytes that an earlier version stored,
   * since a host does not encode it in between. A rewrite must replace them.
   */
  private boolean mayKeepEarlierForm(
      StateKey key, byte[] earlier, byte[] replayed, Collection<SchedulerSimulator.Logged> since) {
    byte[] rewrite = new InternalCall.Rewrite(key.typeName(), key.key()).toBytes();
    return hasDeployed
        && earlier != null
        && replayed != null
        && Arrays.equals(earlier, snapshot.get(key))
        && since.stream()
            .flatMap(batch -> batch.callsInOrder().stream())
            .noneMatch(logged -> Arrays.equals(logged.call().call(), rewrite))
        && program.entityTypes().stream()
            .filter(type -> type.name().equals(key.typeName()))
            .anyMatch(type -> Arrays.equals(rewritten(type, key.key(), earlier), replayed));
  }

  /** The bytes in which the present version stores that entity. */
  private byte[] rewritten(EntityType type, String key, byte[] earlier) {
    Runner runner = program.newRunner(null);
    Entity entity = runner.decode(type, key, earlier);
    ((CompiledEntity) entity).batonEarlierForm = null;
    return runner.encode(entity);
  }

  /** Voids what was given out and not committed, replays the rest, and returns where to go on. */
  Batch recover() {
    Batch before =
        batches.floorEntry(settledPosition - 1)
                instanceof Map.Entry<Long, SchedulerSimulator.Logged> last
            ? last.getValue().batch()
            : next.movedTo(0, 0, next.idRules());
    while (settledPosition < next.firstPosition()) {
      if (!batches.containsKey(settledPosition)) {
        long end =
            Objects.requireNonNullElse(batches.ceilingKey(settledPosition), next.firstPosition());
        batches.put(
            settledPosition,
            new SchedulerSimulator.Logged(
                before.movedTo(settledPosition, before.timeMillis(), before.idRules()),
                end,
                List.of(),
                0));
      }
      before = batches.get(settledPosition).batch();
      settledPosition = batches.get(settledPosition).endPosition();
    }
    inputs.clear();
    sources.forgetFrom(settledPosition);
    Map<StateKey, byte[]> replayed = replayTo(settledPosition);
    if (repair != null) {
      Map<StateKey, byte[]> earlier = snapshot;
      var since = batches.subMap(snapshotPosition, settledPosition).values();
      snapshot = repair.recover(program, earlier, snapshotPosition, since);
      requireAsReplayed("the repair up to " + settledPosition, earlier, replayed, since);
      repair = null;
    }
    snapshot = replayed;
    snapshotPosition = settledPosition;
    return next;
  }

  private Map<StateKey, byte[]> replayTo(long position) {
    Map<StateKey, byte[]> state = new HashMap<>(snapshot);
    new InOrderReplay(program, state, FINGERPRINT_KEY, sources)
        .run(
            batches.subMap(snapshotPosition, position).values(),
            (requestId, reply) -> {
              if (reply.isGap()) {
                gapReplies.put(requestId, reply);
              }
            });
    return state;
  }
}
