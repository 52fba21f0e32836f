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

  private final Connection connection;
  private final Statement statement;
  private final String schema;
  private final String positionTable;
  private final String owner;
  final Staging staging;

  /** The owner is the same for all sessions of one process, and for no other's. */
  Session(DatabaseUrl url, String schema, String owner) throws SQLException {
    this.schema = schema;
    this.owner = literal(owner);
    positionTable = identifier(schema) + "." + Layout.POSITION;
    connection = url.connect();
    try {
      statement = connection.createStatement();
      statement.setEscapeProcessing(false);
      statement.execute(SETTINGS);
      if (!textOf("SHOW server_encoding").orElseThrow().equals("UTF8")) {
        throw new SyncRefused("The database must have the encoding UTF8.");
      }
    } catch (SQLException | RuntimeException failure) {
      connection.close();
      throw failure;
    }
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
    statement.execute("UPDATE %s SET owner = %s".formatted(positionTable, owner));
  }

  void requireClaim() throws SQLException {
    if (textOf("SELECT owner FROM %s WHERE owner = %s".formatted(positionTable, owner)).isEmpty()) {
      throw new SyncRefused("Another `baton sync` has taken over the schema " + schema + ".");
    }
  }

  /**
   * Takes the database from one to the other in one transaction, with what has been staged.
   *
   * @param reloadedTypes those whose whole state has been staged, and not only its changes
   */
  void apply(Progress from, Progress to, Set<String> reloadedTypes) throws SQLException {
    statement.execute("BEGIN");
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
                to.layout().equals(from.layout()) ? "" : ", layout = " + jsonOf(to.layout()),
                owner,
                literal(from.mark().toString()),
                from.release());
    if (statement.executeUpdate(update) != 1) {
      throw new SQLException("Another has moved " + positionTable, SERIALIZATION_FAILURE);
    }
    // Altering a table shuts its readers out until the commit, so those tables come last.
    List<Layout.Table> tables = new ArrayList<>(to.layout().tables());
    tables.sort(Comparator.comparing(table -> !from.layout().tables().contains(table)));
    for (Layout.Table table : tables) {
      boolean isReloaded = reloadedTypes.contains(table.typeName());
      if (isReloaded) {
        executeAll(from.layout().statementsFor(table, schema));
      }
      staging.applyTo(table, isReloaded);
    }
    executeAll(otherChanges(from.layout(), to.layout()));
    statement.execute("COMMIT");
    staging.clear();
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

  /** Drops the tables of classes that are gone, and replaces the views that have changed. */
  private List<String> otherChanges(Layout from, Layout to) {
    String prefix = identifier(schema) + ".";
    List<String> statements = new ArrayList<>();
    from.tables().stream()
        .filter(table -> to.tableNamed(table.name()).isEmpty())
        .forEach(
            table -> statements.add("DROP TABLE IF EXISTS " + prefix + identifier(table.name())));
    from.views().stream()
        .filter(view -> !to.views().contains(view))
        .forEach(view -> statements.add("DROP VIEW IF EXISTS " + prefix + identifier(view.name())));
    to.views().stream()
        .filter(view -> !from.views().contains(view))
        .forEach(
            view ->
                statements.add(
                    "CREATE VIEW " + prefix + identifier(view.name()) + " AS " + view.query()));
    return statements;
  }

  private void executeAll(List<String> statements) throws SQLException {
    if (!statements.isEmpty()) {
      statement.execute(String.join(";\n", statements));
    }
  }

  private Optional<String> textOf(String query) throws SQLException {
    try (ResultSet row = statement.executeQuery(query)) {
      return row.next() ? Optional.ofNullable(row.getString(1)) : Optional.empty();
    }
  }

  private static String jsonOf(Layout layout) {
    return literal(JSON.valueToTree(layout).toString());
  }
}
