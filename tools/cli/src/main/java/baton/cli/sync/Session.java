package baton.cli.sync;

import static baton.cli.sync.SqlText.identifier;
import static baton.cli.sync.SqlText.literal;

import baton.server.archive.Mark;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** One connection to the database, with the changes that it has staged. */
final class Session implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A sync that has vanished within a transaction must not keep its successor waiting. */
  private static final String SETTINGS =
      """
      SET search_path = pg_catalog; SET jit = off; SET work_mem = '128MB'; SET temp_buffers = '128MB';
      SET statement_timeout = 0; SET idle_in_transaction_session_timeout = '1min';
      SET default_transaction_isolation = 'read committed';
      SELECT set_config(name, 'lz4', false) FROM pg_settings
        WHERE name = 'default_toast_compression' AND 'lz4' = ANY (enumvals)
      """;

  /** PostgreSQL's code for a transaction that should be tried again. */
  private static final String SERIALIZATION_FAILURE = "40001";

  /** Its codes for two rows that a unique index, or an exclusion constraint, does not allow. */
  private static final Set<String> CLASHES = Set.of("23505", "23P01");

  private final Connection connection;
  private final Statement statement;
  private final Statements sql;
  private final TableChanges tables;
  private final String schema;
  private final String positionTable;
  private final String owner;
  final Staging staging;

  /** The owner is the same for all sessions of one process, and for no other's. */
  Session(DatabaseUrl url, String schema, String owner, Consumer<String> notes)
      throws SQLException {
    this.schema = schema;
    this.owner = literal(owner);
    positionTable = identifier(schema) + "." + Layout.POSITION;
    connection = url.connect();
    try {
      statement = connection.createStatement();
      statement.setEscapeProcessing(false);
      sql = new Statements(statement);
      sql.run(SETTINGS);
      if (!textOf("SHOW server_encoding").orElseThrow().equals("UTF8")) {
        throw new SyncRefused("The database must have the encoding UTF8.");
      }
    } catch (SQLException | RuntimeException failure) {
      connection.close();
      throw failure;
    }
    tables = new TableChanges(sql, schema, notes);
    staging = new Staging(connection, statement, schema);
  }

  /** Makes the schema if need be. It waits for any transaction of an earlier sync. */
  Progress readProgress() throws SQLException {
    if (textOf("SELECT to_regclass(%s)".formatted(literal(positionTable))).isEmpty()) {
      create();
    }
    String query = "SELECT mark, time, release, layout FROM " + positionTable + " FOR UPDATE";
    try (ResultSet row = statement.executeQuery(query)) {
      if (row.next() && Mark.parse(row.getString(1)).orElse(null) instanceof Mark mark) {
        return new Progress(
            mark,
            row.getTimestamp(2).getTime(),
            row.getInt(3),
            JSON.readValue(row.getString(4), Layout.class));
      }
    } catch (JsonProcessingException _) {
      // The refusal below covers it.
    }
    throw new SyncRefused(positionTable + " is not as a sync left it. Choose another --schema.");
  }

  /** From now on, any other sync into this schema fails. */
  void claim() throws SQLException {
    // A table with no key needs this before a database that publishes its changes lets it change.
    String identity = "SELECT relreplident FROM pg_class WHERE oid = %s::regclass";
    if (!sql.textsOf(identity.formatted(literal(positionTable))).contains("f")) {
      sql.run("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(positionTable));
    }
    statement.execute("UPDATE %s SET owner = %s".formatted(positionTable, owner));
  }

  void requireClaim() throws SQLException {
    if (textOf("SELECT owner FROM %s WHERE owner = %s".formatted(positionTable, owner)).isEmpty()) {
      throw new SyncRefused("Another `baton sync` has taken over the schema " + schema + ".");
    }
  }

  /** Completes what a sync that was killed amid a deploy has left. */
  void finishChanges(Layout layout) throws SQLException {
    tables.finish(layout);
  }

  /**
   * Takes the database from one to the other in one transaction, with what has been staged.
   *
   * @param reloadedTypes those whose whole state has been staged, and not only its changes
   */
  void apply(Progress from, Progress to, Set<String> reloadedTypes) throws SQLException {
    if (!to.layout().equals(from.layout())) {
      requireClaim();
      tables.prepare(from.layout(), to.layout());
    }
    for (Layout.Table table : to.layout().tables()) {
      if (reloadedTypes.contains(table.typeName())) {
        staging.prepare(table);
      }
    }
    try {
      commit(from, to, reloadedTypes, /* deletesFirst= */ false);
    } catch (SQLException failure) {
      if (!CLASHES.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
      // PostgreSQL checks a user's unique index after each row, and a value may have changed hands.
      sql.run("ROLLBACK");
      commit(from, to, reloadedTypes, /* deletesFirst= */ true);
    }
    staging.clear();
  }

  private void commit(Progress from, Progress to, Set<String> reloadedTypes, boolean deletesFirst)
      throws SQLException {
    boolean keepsLayout = to.layout().equals(from.layout());
    sql.run("BEGIN");
    String update =
        """
        UPDATE %s SET position = %s, mark = %s, time = %s, release = %s%s
          WHERE owner = %s AND mark = %s AND release = %s
        """
            .formatted(
                positionTable,
                to.mark().position(),
                literal(to.mark().toString()),
                literal(Instant.ofEpochMilli(to.timeMillis()).toString()),
                to.release(),
                keepsLayout ? "" : ", layout = " + jsonOf(to.layout()),
                owner,
                literal(from.mark().toString()),
                from.release());
    if (statement.executeUpdate(update) != 1) {
      throw new SQLException("Another has moved " + positionTable, SERIALIZATION_FAILURE);
    }
    // Altering a table shuts its readers out until the commit, so those tables come last.
    List<Layout.Table> inTurn = new ArrayList<>(to.layout().tables());
    inTurn.sort(Comparator.comparing(table -> !from.layout().tables().contains(table)));
    for (Layout.Table table : inTurn) {
      boolean isReloaded = reloadedTypes.contains(table.typeName());
      List<String> restoring = isReloaded ? tables.alter(from.layout(), table) : List.of();
      if (deletesFirst) {
        staging.deleteChangingRows(table);
      }
      staging.applyTo(table, isReloaded);
      sql.runAll(restoring);
    }
    if (keepsLayout) {
      sql.run("COMMIT");
    } else {
      new ViewChanges(sql, schema).apply(from.layout(), to.layout());
      tables.commit(from.layout(), to.layout(), positionTable);
    }
  }

  /** It does not wait for a statement that is under way. */
  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }

  private void create() throws SQLException {
    boolean hasSchema =
        textOf("SELECT to_regnamespace(%s)".formatted(literal(identifier(schema)))).isPresent();
    statement.execute(
        """
        BEGIN; %s
        CREATE TABLE %s (position bigint, time timestamptz, mark text, release integer, layout jsonb, owner text);
        INSERT INTO %2$s VALUES (-1, 'epoch', %s, %s, %s, '');
        COMMIT
        """
            .formatted(
                hasSchema ? "" : "CREATE SCHEMA " + identifier(schema) + ";",
                positionTable,
                literal(Progress.NONE.mark().toString()),
                Progress.NONE.release(),
                jsonOf(Progress.NONE.layout())));
  }

  private Optional<String> textOf(String query) throws SQLException {
    return sql.textsOf(query).stream().findFirst();
  }

  private static String jsonOf(Layout layout) {
    return literal(JSON.valueToTree(layout).toString());
  }
}
