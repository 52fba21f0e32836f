package baton.cli.sync;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.archive.Mark;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Takes a database to each new snapshot of a log. One transaction runs on one of PostgreSQL's
 * processes, which bounds the rate. So two sessions take turns: while one applies, the other stages
 * whatever comes meanwhile.
 */
public final class SqlSync {
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

  /**
   * PostgreSQL's codes for a lost connection, a conflict, a lack of resources, a shutdown, a
   * standby and a lock that timed out.
   */
  private static final String PASSING_STATES = "(08|40|53|57)...|25006|25P03|55P03";

  private final LogReader log;
  private final DatabaseUrl url;
  private final String schema;
  private final Consumer<String> notes;
  private final String owner = UUID.randomUUID().toString();
  private boolean hasClaimed;

  /** Until the first transaction has been committed. */
  private volatile boolean replaces;

  /**
   * @param replaces whether to load everything anew, even over the copy of another cluster
   */
  public SqlSync(
      LogReader log, DatabaseUrl url, String schema, boolean replaces, Consumer<String> notes) {
    if (schema.isEmpty() || !SqlText.storable(schema, SqlText.MAX_NAME_BYTES).equals(schema)) {
      throw new SyncRefused("--schema takes a name of 1 to 63 bytes.");
    }
    this.log = log;
    this.url = url;
    this.schema = schema;
    this.replaces = replaces;
    this.notes = notes;
  }

  /** Copies all that was acknowledged before this call, and returns the position reached. */
  public long catchUp() throws SQLException {
    try (Session session = new Session(url, schema, owner, notes);
        ChangeReader changes = new ChangeReader(log, schema)) {
      LogHead head =
          log.awaitSnapshot()
              .orElseThrow(
                  () ->
                      new SyncRefused(
                          "No worker takes snapshots, so the copy would lack the last requests."));
      Progress from = claim(session, head);
      Progress to = changes.progressAt(head);
      Optional<Snapshot> start = replaces ? Optional.empty() : changes.snapshotOf(from, head);
      apply(session, from, to, changes.stage(from, start, head, session.staging));
      return to.mark().position();
    } catch (SQLException failure) {
      requireNoPooler(failure);
      throw failure;
    }
  }

  /**
   * It waits for the log, as a worker does. A database that fails the first try is likely a mistake
   * in the flags. Later it outlasts any outage.
   */
  public void follow() throws SQLException, InterruptedException {
    while (true) {
      try (Session first = new Session(url, schema, owner, notes);
          Session second = new Session(url, schema, owner, notes);
          ChangeReader changes = new ChangeReader(log, schema)) {
        follow(first, second, changes);
      } catch (SQLException | LogUnavailable | LogTrimmed failure) {
        if (failure instanceof SQLException own && !(hasClaimed && isPassing(own))) {
          requireNoPooler(own);
          throw failure;
        }
        notes.accept(
            (hasClaimed
                    ? "The copy is behind, and the sync tries again: "
                    : "The sync waits for the log. If that runs, check --log and the --peer- flags: ")
                + failure.getMessage());
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }

  private void follow(Session first, Session second, ChangeReader changes)
      throws SQLException, InterruptedException {
    LogHead head = log.head();
    Session idle = first;
    Future<?> applying = CompletableFuture.completedFuture(null);
    Progress applied = claim(first, head);
    Progress staged = applied;
    boolean hasStaged = false;
    Set<String> reloaded = new HashSet<>();
    for (boolean isTrusted = !replaces; ; head = log.poll()) {
      Progress next = changes.progressAt(head);
      if (head.isSnapshotChecked() && (!isTrusted || isNews(next, staged, head))) {
        Optional<Snapshot> start = isTrusted ? changes.snapshotOf(staged, head) : Optional.empty();
        // Changes may follow anything. But before a whole state, they could outlive their keys.
        if (!hasStaged || (start.isPresent() && next.showsAs(staged))) {
          reloaded.addAll(changes.stage(staged, start, head, idle.staging));
          staged = next;
          hasStaged = true;
          isTrusted = true;
        }
      }
      if (applying.isDone()) {
        await(applying);
        if (hasStaged) {
          applying = applyLater(idle, applied, staged, Set.copyOf(reloaded));
          idle = idle.equals(first) ? second : first;
          applied = staged;
          hasStaged = false;
          reloaded.clear();
        }
      }
    }
  }

  /** A log may drop a snapshot whose append was never acknowledged, but another then follows. */
  private static boolean isNews(Progress next, Progress held, LogHead head) {
    long gain = next.mark().position() - held.mark().position();
    return !head.continues(held.mark()) || gain > 0 || (gain == 0 && !next.showsAs(held));
  }

  /** The latest sync to start has the schema, since an earlier one may have vanished. */
  private Progress claim(Session session, LogHead head) throws SQLException {
    Mark held = session.readProgress().mark();
    if (!replaces && !held.equals(Mark.BEGINNING) && !held.isOfClusterOf(head.markAt(0))) {
      throw new SyncRefused(
          "The schema %s holds the copy of another cluster, or one from before a restore. Give --replace to overwrite it."
              .formatted(schema));
    } else if (hasClaimed) {
      session.requireClaim();
    } else {
      session.claim();
      hasClaimed = true;
    }
    Progress progress = session.readProgress();
    session.finishChanges(progress.layout());
    return progress;
  }

  private Future<?> applyLater(Session session, Progress from, Progress to, Set<String> reloaded) {
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              apply(session, from, to, reloaded);
              return null;
            });
    Thread.ofPlatform().name("sync-apply").daemon().start(task);
    return task;
  }

  private void apply(Session session, Progress from, Progress to, Set<String> reloaded)
      throws SQLException {
    session.apply(from, to, reloaded);
    replaces = false;
    if (!reloaded.isEmpty()) {
      notes.accept(
          "Loaded %s anew, as of position %d."
              .formatted(
                  to.layout().tables().stream()
                      .filter(table -> reloaded.contains(table.typeName()))
                      .map(Layout.Table::name)
                      .collect(Collectors.joining(", ")),
                  to.mark().position()));
    }
  }

  private static void await(Future<?> applying) throws SQLException, InterruptedException {
    try {
      applying.get();
    } catch (ExecutionException failed) {
      switch (failed.getCause()) {
        case SQLException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        default -> throw new IllegalStateException(failed);
      }
    }
  }

  private static void requireNoPooler(SQLException failure) {
    if (Staging.isOfAPooler(failure)) {
      throw new SyncRefused(
          "A pooler has moved the sync to another connection, which lacks its temporary tables. Give --to the database itself, or a pool in session mode.");
    }
  }

  private static boolean isPassing(SQLException failure) {
    return Objects.toString(failure.getSQLState()).matches(PASSING_STATES);
  }
}
