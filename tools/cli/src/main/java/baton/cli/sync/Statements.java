package baton.cli.sync;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs SQL on one connection. */
record Statements(Statement statement) {
  void run(String sql) throws SQLException {
    statement.execute(sql);
  }

  void runAll(List<String> all) throws SQLException {
    for (String sql : all) {
      run(sql);
    }
  }

  /** The first column of each row, but for nulls. */
  List<String> textsOf(String query) throws SQLException {
    List<String> texts = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        if (rows.getString(1) instanceof String text) {
          texts.add(text);
        }
      }
    }
    return texts;
  }
}
