package baton.cli.sync;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** The transactions of others that had a snapshot of the database at one moment. */
final class OpenSnapshots {
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration SLOW_POLL = Duration.ofMillis(250);
  private static final Duration UNREMARKABLE_WAIT = Duration.ofSeconds(2);

  /** Any user may read these columns. Autovacuum has no user, and reads no column. */
  private static final String HOLDERS =
      """
      SELECT pid || ' ' || virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE virtualxid = virtualtransaction AND datname = current_database()
          AND usesysid IS NOT NULL AND pid <> pg_backend_pid() AND backend_xmin IS NOT NULL
      """;

  private final Statements sql;
  private final List<String> holders;

  private OpenSnapshots(Statements sql, String condition) throws SQLException {
    this.sql = sql;
    holders = sql.textsOf(HOLDERS + condition);
  }

  static OpenSnapshots now(Statements sql) throws SQLException {
    return new OpenSnapshots(sql, "");
  }

  /** Leaves out those that surely see the last change to that table's one row. */
  static OpenSnapshots olderThanTheRowOf(String table, Statements sql) throws SQLException {
    return new OpenSnapshots(sql, "AND age(backend_xmin) >= (SELECT age(xmin) FROM " + table + ")");
  }

  boolean endWithin(Duration patience) throws SQLException {
    long endNanos = System.nanoTime() + patience.toNanos();
    while (!haveEnded() && System.nanoTime() < endNanos) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    return holders.isEmpty();
  }

  void awaitEnd(Consumer<String> notes) throws SQLException {
    if (!endWithin(UNREMARKABLE_WAIT)) {
      notes.accept(
          "A deploy adds columns, so the copy waits for older transactions, of the processes %s."
              .formatted(holders.stream().map(each -> each.split(" ", -1)[0]).toList()));
      while (!haveEnded()) {
        LockSupport.parkNanos(SLOW_POLL.toNanos());
      }
    }
  }

  private boolean haveEnded() throws SQLException {
    if (!holders.isEmpty()) {
      sql.run("SELECT pg_stat_clear_snapshot()");
      holders.retainAll(sql.textsOf(HOLDERS));
    }
    return holders.isEmpty();
  }
}
