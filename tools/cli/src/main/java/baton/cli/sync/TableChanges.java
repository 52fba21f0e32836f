package baton.cli.sync;

import static baton.cli.sync.SqlText.identifier;
import static baton.cli.sync.SqlText.literal;
import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes the tables from one layout to the next.
 *
 * <p>A column has its name only while every open snapshot has its values, since PostgreSQL shows
 * the newest columns with a snapshot's old rows. So a widened column is filled from the narrow one
 * before the change, and any other new column gets its name only after it. Changing a column's type
 * in place would be worse: an older snapshot finds such a table empty.
 */
final class TableChanges {
  // No field's name has a full stop. The column's number in its layout follows.
  private static final String WIDENED = "widened.";
  private static final String PENDING = "pending.";

  /** How long readers are shut out in the hope that they will find the new columns named. */
  private static final Duration SHORT_WAIT = Duration.ofSeconds(1);

  /** PostgreSQL's codes for a lock that timed out, and for a deadlock. */
  private static final Set<String> LOCK_FAILURES = Set.of("55P03", "40P01");

  private final Statements sql;
  private final String schema;
  private final Consumer<String> notes;

  TableChanges(Statements sql, String schema, Consumer<String> notes) {
    this.sql = sql;
    this.schema = schema;
    this.notes = notes;
  }

  /** Call it before the transaction. It changes nothing that the position names. */
  void prepare(Layout from, Layout to) throws SQLException {
    boolean addsColumns = false;
    for (Layout.Table next : to.tables()) {
      Layout.Table old = existing(from, next);
      for (Layout.Column column : old == null ? List.<Layout.Column>of() : next.lackingIn(old)) {
        addsColumns = true;
        if (old.widensTo(column)) {
          fillWider(next, column);
        }
      }
    }
    if (addsColumns) {
      OpenSnapshots.now(sql).awaitEnd(notes);
    }
  }

  /** It uses the spare column of an earlier try, since a table has only 1,600 in all its life. */
  private void fillWider(Layout.Table next, Layout.Column column) throws SQLException {
    String table = nameOf(next);
    String narrow = identifier(column.name());
    String wider = widerName(next, column);
    // A user's view on the column stops the sync here, before anything has changed.
    sql.run("BEGIN; ALTER TABLE %s DROP %s; ROLLBACK".formatted(table, narrow));
    sql.run("ALTER TABLE %s ADD IF NOT EXISTS %s %s".formatted(table, wider, column.type().sql));
    sql.run(
        "UPDATE %s SET %s = %s WHERE %2$s IS DISTINCT FROM %3$s".formatted(table, wider, narrow));
  }

  /**
   * Within the transaction, gives the table its next columns, or makes it.
   *
   * @return the statements that put users' objects back, once the table is filled
   */
  List<String> alter(Layout from, Layout.Table next) throws SQLException {
    String table = nameOf(next);
    Layout.Table old = existing(from, next);
    if (old == null) {
      // The room lets an update stay on its page, where it needs no new entry in an index.
      sql.run(
          "CREATE TABLE %s (%s, PRIMARY KEY (key)) WITH (fillfactor = 85)"
              .formatted(table, next.definitions()));
      if (next.name().equals(Layout.NODES)) {
        sql.run("CREATE INDEX ON %s (name, \"group\")".formatted(table));
      }
      return List.of();
    }
    if (next.name().equals(Layout.NODES) && old.form() != next.form()) {
      // A node would keep the group that it once got from its root.
      sql.run("UPDATE %s SET name = NULL, \"group\" = NULL".formatted(table));
    }
    List<String> retyped = new ArrayList<>();
    for (Layout.Column column : old.lackingIn(next)) {
      if (next.columnNamed(column.name()).isPresent()) {
        retyped.add(column.name());
      } else {
        UsersObjects.requireNoneOn(table, List.of(column.name()), sql);
      }
    }
    List<String> restoring = UsersObjects.statementsThatRestore(table, retyped, sql);
    for (Layout.Column column : old.lackingIn(next)) {
      sql.run("ALTER TABLE %s DROP IF EXISTS %s".formatted(table, identifier(column.name())));
    }
    for (Layout.Column column : next.lackingIn(old)) {
      sql.run(
          old.widensTo(column)
              ? renaming(next, widerName(next, column), identifier(column.name()))
              : "ALTER TABLE %s ADD %s".formatted(table, column.definition()));
    }
    return restoring;
  }

  /**
   * Drops the tables of classes that are gone and any spare column, commits, and names the new
   * columns.
   *
   * @param positionTable whose row the transaction has changed
   */
  void commit(Layout from, Layout to, String positionTable) throws SQLException {
    for (Layout.Table table : from.tables()) {
      if (to.tableNamed(table.name()).isEmpty()) {
        sql.run("DROP TABLE IF EXISTS " + nameOf(table));
      }
    }
    sql.runAll(
        sql.textsOf(
            "SELECT format('ALTER TABLE %s DROP %I', attrelid::regclass, attname) "
                + columnsWith(WIDENED, to.tables())));
    List<Layout.Table> waiting = hideNewColumns(from, to);
    if (waiting.isEmpty()) {
      sql.run("COMMIT");
    } else if (!commitAndNameAtOnce(waiting, positionTable)) {
      finish(to);
    }
  }

  /** Completes a change that has been committed. */
  void finish(Layout layout) throws SQLException {
    List<String> namings = namingsIn(layout.tables());
    if (!namings.isEmpty()) {
      OpenSnapshots.now(sql).awaitEnd(notes);
      sql.runAll(namings);
    }
  }

  /** Returns the tables that have such columns. */
  private List<Layout.Table> hideNewColumns(Layout from, Layout to) throws SQLException {
    List<Layout.Table> waiting = new ArrayList<>();
    for (Layout.Table next : to.tables()) {
      for (Layout.Column column : unfilledIn(from, next)) {
        sql.run(renaming(next, identifier(column.name()), spareName(PENDING, next, column)));
        if (!waiting.contains(next)) {
          waiting.add(next);
        }
      }
    }
    return waiting;
  }

  /** Whoever has waited for the new position expects the columns, so the tables stay locked. */
  private boolean commitAndNameAtOnce(List<Layout.Table> tables, String positionTable)
      throws SQLException {
    try {
      sql.run(
          "COMMIT; BEGIN; SET LOCAL lock_timeout = %d; LOCK TABLE %s"
              .formatted(
                  SHORT_WAIT.toMillis(), tables.stream().map(this::nameOf).collect(joining(", "))));
      if (OpenSnapshots.olderThanTheRowOf(positionTable, sql).endWithin(SHORT_WAIT)) {
        sql.runAll(namingsIn(tables));
        sql.run("COMMIT");
        return true;
      }
    } catch (SQLException failure) {
      if (!LOCK_FAILURES.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
    }
    sql.run("ROLLBACK");
    return false;
  }

  private List<String> namingsIn(List<Layout.Table> tables) throws SQLException {
    List<String> namings = new ArrayList<>();
    for (Layout.Table table : tables) {
      for (String spare : sql.textsOf("SELECT attname " + columnsWith(PENDING, List.of(table)))) {
        int number = Integer.parseInt(spare.substring(PENDING.length()));
        namings.add(
            renaming(table, identifier(spare), identifier(table.columns().get(number).name())));
      }
    }
    return namings;
  }

  private String columnsWith(String prefix, List<Layout.Table> tables) {
    return "FROM pg_attribute WHERE attrelid = ANY (ARRAY[%s]::regclass[]) AND starts_with(attname, %s)"
        .formatted(
            tables.stream()
                .map(table -> "to_regclass(" + literal(nameOf(table)) + ")")
                .collect(joining(", ")),
            literal(prefix));
  }

  /** The columns for which a snapshot from before the change has no values. */
  private static List<Layout.Column> unfilledIn(Layout from, Layout.Table next) {
    Layout.Table old = from.tableNamed(next.name()).orElse(next);
    return next.lackingIn(old).stream().filter(column -> !old.widensTo(column)).toList();
  }

  /** Null unless the layout has a table of that name, and no user has dropped it. */
  private Layout.Table existing(Layout from, Layout.Table next) throws SQLException {
    Layout.Table old = from.tableNamed(next.name()).orElse(null);
    return old == null || sql.textsOf("SELECT to_regclass(" + literal(nameOf(old)) + ")").isEmpty()
        ? null
        : old;
  }

  private String renaming(Layout.Table table, String from, String to) {
    return "ALTER TABLE %s RENAME %s TO %s".formatted(nameOf(table), from, to);
  }

  private static String widerName(Layout.Table table, Layout.Column column) {
    return spareName(WIDENED + column.type().sql + ".", table, column);
  }

  private static String spareName(String prefix, Layout.Table table, Layout.Column column) {
    return identifier(prefix + table.columns().indexOf(column));
  }

  private String nameOf(Layout.Table table) {
    return identifier(schema) + "." + identifier(table.name());
  }
}
