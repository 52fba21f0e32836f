package baton.cli.sync;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.OrderedWork;
import baton.server.archive.RetainedSnapshots;
import baton.steps.program.Program;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads from the log what takes a database to the latest snapshot, and stages it. */
final class ChangeReader implements AutoCloseable {
  /** More would only wait for the database. */
  private static final int MAX_THREADS = 8;

  /** Carries a failure of the database through the log's visitors. */
  private static final class StagingFailed extends RuntimeException {
    StagingFailed(SQLException cause) {
      super(cause);
    }
  }

  private final LogReader log;
  private final String schema;
  private final OrderedWork work =
      new OrderedWork("sync", Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()));

  /** For the latest code that it has met. */
  private Rows rows;

  private long partCount;

  ChangeReader(LogReader log, String schema) {
    this.log = log;
    this.schema = schema;
  }

  /** What a database holds once it has that head's snapshot. */
  Progress progressAt(LogHead head) {
    Program program = log.program(head.code());
    if (rows == null || rows.program != program) {
      rows = new Rows(program, Layout.of(program, schema));
    }
    return new Progress(
        head.markAt(head.snapshot().position() - 1),
        head.snapshot().timeMillis(),
        head.code().ancestors().size(),
        rows.layout);
  }

  /** The snapshot that a database holds. Empty unless the log has every change since. */
  Optional<Snapshot> snapshotOf(Progress held, LogHead head) {
    long endPosition = held.mark().position() + 1;
    return head.continues(held.mark())
            && held.release() >= 0
            && held.release() <= head.code().ancestors().size()
        ? new RetainedSnapshots(log, head.snapshot())
            .lastBefore(endPosition)
            .filter(found -> found.position() == endPosition)
        : Optional.empty();
  }

  /**
   * Stages what leads from that progress to {@link #progressAt} the head. A deploy may change how
   * entities read though no delta has them, and then their whole class is staged.
   *
   * @param start as {@link #snapshotOf} gives it. If it is empty, every class is staged whole
   * @return the types whose whole state it has staged
   */
  Set<String> stage(Progress from, Optional<Snapshot> start, LogHead head, Staging staging)
      throws SQLException {
    Progress to = progressAt(head);
    RetainedSnapshots snapshots = new RetainedSnapshots(log, head.snapshot());
    Set<String> reloaded = new HashSet<>();
    for (Layout.Table table : to.layout().tables()) {
      if (start.isEmpty() || !from.layout().tables().contains(table)) {
        reloaded.add(table.typeName());
      }
    }
    if (start.isPresent() && from.release() < to.release()) {
      Program old = log.replacedProgram(head.code().ancestors().get(from.release()).blobRef());
      addTypesShownOtherwise(old, snapshots, reloaded);
    }

    try {
      if (!reloaded.isEmpty()) {
        snapshots.forEachIndex(index -> stage(snapshots, index, reloaded::contains, staging));
      }
      long firstNumber = start.orElse(head.snapshot()).number() + 1;
      for (long number = firstNumber; number <= head.snapshot().number(); number++) {
        stage(snapshots, snapshots.delta(number), type -> !reloaded.contains(type), staging);
      }
      work.finish();
    } catch (StagingFailed failed) {
      throw (SQLException) failed.getCause();
    }
    staging.send();
    return reloaded;
  }

  @Override
  public void close() {
    work.close();
  }

  private void addTypesShownOtherwise(Program old, RetainedSnapshots snapshots, Set<String> types) {
    snapshots.forEachIndex(
        index -> {
          for (SnapshotPart part : index.parts()) {
            Set<String> known = Set.copyOf(types);
            read(
                snapshots,
                index,
                part,
                changes -> rows.typesShownOtherwiseBy(old, changes, known),
                types::addAll);
          }
        });
    work.finish();
  }

  private void stage(
      RetainedSnapshots snapshots,
      SnapshotIndex index,
      Predicate<String> isWantedType,
      Staging staging) {
    for (SnapshotPart part : index.parts()) {
      long order = partCount++;
      read(
          snapshots,
          index,
          part,
          changes -> rows.of(changes, order, isWantedType),
          copied -> addAll(copied, staging));
    }
  }

  private <T> void read(
      RetainedSnapshots snapshots,
      SnapshotIndex index,
      SnapshotPart part,
      Function<List<Change>, T> job,
      Consumer<T> then) {
    work.submit(() -> job.apply(snapshots.changes(index, part)), then);
  }

  private static void addAll(List<Rows.Copied> copied, Staging staging) {
    try {
      for (Rows.Copied each : copied) {
        staging.add(each);
      }
    } catch (SQLException failure) {
      throw new StagingFailed(failure);
    }
  }
}
