package baton.cli.sync;

import static baton.cli.sync.SqlText.identifier;
import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Changes that wait in one connection's temporary tables. A key may have many. */
final class Staging {
  private static final int MAX_UNSENT_BYTES = 8 << 20;
  private static final String PREFIX = "baton_stage_";

  /** PostgreSQL's codes for a table, and for a schema, that does not exist. */
  private static final Set<String> MISSING_STATES = Set.of("42P01", "3F000");

  /** The columns of a temporary table are numbered, so that no field's name can clash. */
  private static final class Stage {
    final String name;
    final List<byte[]> unsent = new ArrayList<>();
    final Set<Rows.Kind> kinds = EnumSet.noneOf(Rows.Kind.class);

    Stage(String name) {
      this.name = name;
    }
  }

  private final Connection connection;
  private final Statement statement;
  private final String schema;
  private final Map<Layout.Table, Stage> stages = new HashMap<>();
  private long unsentBytes;

  /** So a pooler that hands a statement to another connection finds no table there, and no rows. */
  private final String ownName = UUID.randomUUID().toString().replace("-", "");

  Staging(Connection connection, Statement statement, String schema) {
    this.connection = connection;
    this.statement = statement;
    this.schema = schema;
  }

  /** Whether it shows that a statement has run on another connection than its temporary table's. */
  static boolean isOfAPooler(SQLException failure) {
    return MISSING_STATES.contains(String.valueOf(failure.getSQLState()))
        && failure.getMessage().contains("pg_temp");
  }

  void add(Rows.Copied rows) throws SQLException {
    Stage stage = stageOf(rows.table());
    stage.unsent.add(rows.text());
    stage.kinds.addAll(rows.kinds());
    unsentBytes += rows.text().length;
    if (unsentBytes > MAX_UNSENT_BYTES) {
      send();
    }
  }

  void send() throws SQLException {
    for (Stage stage : stages.values()) {
      if (!stage.unsent.isEmpty()) {
        CopyIn copy =
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + stage.name + " FROM STDIN");
        for (byte[] text : stage.unsent) {
          copy.writeToCopy(text, 0, text.length);
        }
        copy.endCopy();
        stage.unsent.clear();
      }
    }
    unsentBytes = 0;
  }

  /**
   * Gives each key its last staged value. All must have been sent.
   *
   * @param isWhole whether the keys that are not staged are gone
   */
  void applyTo(Layout.Table table, boolean isWhole) throws SQLException {
    if (!isWhole && (!stages.containsKey(table) || stages.get(table).kinds.isEmpty())) {
      return;
    }
    Stage stage = stageOf(table);
    String target = identifier(schema) + "." + identifier(table.name());
    // In the order of the keys, the pages of the table's index are visited once each.
    String last =
        "(SELECT DISTINCT ON (key) * FROM %s ORDER BY key, n DESC) last".formatted(stage.name);
    if (stage.kinds.contains(Rows.Kind.UNREADABLE)) {
      requireReadable(table, last);
    }
    if (isWhole) {
      statement.execute(
          "DELETE FROM %s old WHERE NOT EXISTS (SELECT FROM %s WHERE key = old.key AND kind = %s)"
              .formatted(target, stage.name, Rows.Kind.VALUE.ordinal()));
    }
    if (stage.kinds.contains(Rows.Kind.DELETION)) {
      statement.execute(
          "DELETE FROM %s WHERE key = ANY (ARRAY(SELECT key FROM %s WHERE kind = %s))"
              .formatted(target, stage.name, Rows.Kind.DELETION.ordinal()));
    }
    statement.execute(
        "INSERT INTO %s AS old (key%s) SELECT key%s FROM %s WHERE kind = %s ON CONFLICT (key) DO %s"
            .formatted(
                target,
                eachColumn(table, name -> ", " + name, ""),
                IntStream.range(0, table.columns().size())
                    .mapToObj(i -> ", c" + i)
                    .collect(joining()),
                last,
                Rows.Kind.VALUE.ordinal(),
                table.columns().isEmpty() ? "NOTHING" : updateOf(table, isWhole)));
    if (table.name().equals(Layout.NODES)) {
      nameNewNodes(target, stage);
    }
  }

  /**
   * Makes the temporary table now, since a rollback would take one away that a transaction made.
   */
  void prepare(Layout.Table table) throws SQLException {
    var _ = stageOf(table);
  }

  /** Deletes the rows that will change, so that no old value stands in a new one's way. */
  void deleteChangingRows(Layout.Table table) throws SQLException {
    String target = identifier(schema) + "." + identifier(table.name());
    if (stages.get(table) instanceof Stage stage
        && UsersObjects.needAndAllowDeletionFrom(target, new Statements(statement))) {
      statement.execute(
          "DELETE FROM %s WHERE key IN (SELECT key FROM %s)".formatted(target, stage.name));
    }
  }

  void clear() throws SQLException {
    for (Stage stage : stages.values()) {
      if (!stage.kinds.isEmpty()) {
        statement.execute("TRUNCATE " + stage.name);
        stage.kinds.clear();
      }
    }
  }

  /** A node keeps the name and group that it once got. A reload leaves equal rows alone. */
  private static String updateOf(Layout.Table table, boolean isWhole) {
    Set<String> kept =
        table.name().equals(Layout.NODES) ? Set.of("\"name\"", "\"group\"") : Set.of();
    UnaryOperator<String> value =
        name ->
            kept.contains(name)
                ? "coalesce(excluded.%s, old.%1$s)".formatted(name)
                : "excluded." + name;
    String update =
        "UPDATE SET " + eachColumn(table, name -> name + " = " + value.apply(name), ", ");
    return isWhole
        ? "%s WHERE ROW(%s)::text <> ROW(%s)::text"
            .formatted(
                update,
                eachColumn(table, name -> "old." + name, ", "),
                eachColumn(table, value, ", "))
        : update;
  }

  /** A node never leaves its tree, and the parent of a new one has changed with it. */
  private void nameNewNodes(String target, Stage stage) throws SQLException {
    String oneLevel =
        """
        UPDATE %s child SET name = parent.name, "group" = parent.group
          FROM %1$s parent, jsonb_array_elements_text(parent.children) listed
          WHERE parent.key = ANY (ARRAY(SELECT key FROM %s WHERE c4 IS NOT NULL))
            AND parent.name IS NOT NULL AND child.key = listed AND child.name IS NULL
        """
            .formatted(target, stage.name);
    for (int namedCount = 1; namedCount > 0; ) {
      namedCount = statement.executeUpdate(oneLevel);
    }
  }

  private void requireReadable(Layout.Table table, String last) throws SQLException {
    String query =
        "SELECT key FROM %s WHERE kind = %s LIMIT 1"
            .formatted(last, Rows.Kind.UNREADABLE.ordinal());
    try (ResultSet row = statement.executeQuery(query)) {
      if (row.next()) {
        throw new SyncRefused(
            "The stored state of %s/%s cannot be read. Please report that as a bug."
                .formatted(table.typeName(), row.getString(1)));
      }
    }
  }

  private Stage stageOf(Layout.Table table) throws SQLException {
    if (!stages.containsKey(table)) {
      Stage stage = new Stage("pg_temp." + PREFIX + ownName + "_" + stages.size());
      statement.execute(
          "CREATE TABLE %s (n bigint, kind smallint, key text COLLATE \"C\"%s)"
              .formatted(
                  stage.name,
                  IntStream.range(0, table.columns().size())
                      .mapToObj(i -> ", c" + i + " " + table.columns().get(i).type().sql)
                      .collect(joining())));
      stages.put(table, stage);
    }
    return stages.get(table);
  }

  private static String eachColumn(Layout.Table table, UnaryOperator<String> form, String between) {
    return table.columns().stream()
        .map(column -> form.apply(identifier(column.name())))
        .collect(joining(between));
  }
}
