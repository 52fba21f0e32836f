package baton.cli.sync;

import static baton.cli.sync.SqlText.identifier;
import static baton.cli.sync.SqlText.literal;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Takes the views from one layout to the next, in place unless a column must go. */
final class ViewChanges {
  private final Statements sql;
  private final String schema;

  ViewChanges(Statements sql, String schema) {
    this.sql = sql;
    this.schema = schema;
  }

  void apply(Layout from, Layout to) throws SQLException {
    for (Layout.View view : from.views()) {
      if (to.viewNamed(view.name()).isEmpty()) {
        sql.run("DROP VIEW IF EXISTS " + nameOf(view.name()));
      }
    }
    for (Layout.View view : to.views()) {
      if (!from.views().contains(view)) {
        boolean exists =
            from.viewNamed(view.name()).isPresent()
                && !sql.textsOf("SELECT to_regclass(" + literal(nameOf(view.name())) + ")")
                    .isEmpty();
        if (exists) {
          replace(view);
        } else {
          sql.run("CREATE " + definitionOf(view, "entries.*"));
        }
      }
    }
  }

  private void replace(Layout.View view) throws SQLException {
    String name = nameOf(view.name());
    Map<String, String> old = columnTypesOf(name);
    Map<String, String> next = columnTypesOf("(" + view.query() + ") entries");
    if (next.entrySet().containsAll(old.entrySet())) {
      // PostgreSQL adds a view's columns only at its end.
      old.putAll(next);
      String columns = old.keySet().stream().map(SqlText::identifier).collect(joining(", "));
      sql.run("CREATE OR REPLACE " + definitionOf(view, columns));
    } else {
      List<String> restoring =
          UsersObjects.statementsThatRestoreView(name, List.copyOf(next.keySet()), sql);
      sql.run("DROP VIEW " + name);
      sql.run("CREATE " + definitionOf(view, "entries.*"));
      sql.runAll(restoring);
    }
  }

  /**
   * The view fails in a snapshot whose layout lacks it, since it would read old entries as new
   * ones. A cast is the only way to raise an error that needs no function in the database.
   */
  private String definitionOf(Layout.View view, String columns) {
    ObjectNode layout = JsonNodeFactory.instance.objectNode();
    layout.putArray("views").addObject().put("name", view.name()).put("query", view.query());
    return """
        VIEW %s AS SELECT %s FROM (%s) entries WHERE (
          SELECT CASE WHEN layout @> %s THEN 'true'
            ELSE 'a deploy has changed this view since position ' || position || '; begin a new transaction'
          END::boolean FROM %s)
        """
        .formatted(
            nameOf(view.name()),
            columns,
            view.query(),
            literal(layout.toString()),
            nameOf(Layout.POSITION));
  }

  private Map<String, String> columnTypesOf(String relation) throws SQLException {
    Map<String, String> types = new LinkedHashMap<>();
    try (ResultSet none = sql.statement().executeQuery("SELECT * FROM " + relation + " LIMIT 0")) {
      ResultSetMetaData columns = none.getMetaData();
      for (int number = 1; number <= columns.getColumnCount(); number++) {
        types.put(columns.getColumnLabel(number), columns.getColumnTypeName(number));
      }
    }
    return types;
  }

  private String nameOf(String relation) {
    return identifier(schema) + "." + identifier(relation);
  }
}
