package baton.cli.sync;

import static baton.cli.sync.SqlText.literal;
import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * What users have put on the copy, and PostgreSQL would drop in silence with a column or a view.
 * For anything else, such as a user's view, PostgreSQL refuses by itself.
 */
final class UsersObjects {
  private UsersObjects() {}

  /** Throws {@link SyncRefused} if an index, a constraint or the like needs one of the columns. */
  static void requireNoneOn(String table, List<String> columns, Statements sql)
      throws SQLException {
    List<String> found =
        sql.textsOf("SELECT pg_describe_object(classid, objid, 0) " + dependents(table, columns));
    if (!found.isEmpty()) {
      throw new SyncRefused(
          "A deploy takes the column %s from %s, and the copy stays as it was. Drop what needs it: %s."
              .formatted(String.join(", ", columns), table, String.join(", ", found)));
    }
  }

  /** Whether a user has made anything in it unique, and no foreign key would see a row go. */
  static boolean needAndAllowDeletionFrom(String table, Statements sql) throws SQLException {
    String query =
        """
        SELECT 1 FROM pg_index
          WHERE indrelid = %s::regclass AND (indisunique OR indisexclusion) AND NOT indisprimary
            AND NOT EXISTS (SELECT FROM pg_constraint WHERE confrelid = indrelid)
        """;
    return !sql.textsOf(query.formatted(literal(table))).isEmpty();
  }

  /** For when those columns have been dropped, and added and filled again under their names. */
  static List<String> statementsThatRestore(String table, List<String> columns, Statements sql)
      throws SQLException {
    if (columns.isEmpty()) {
      return List.of();
    }
    List<String> statements =
        new ArrayList<>(
            sql.textsOf(
                """
                SELECT CASE classid
                    WHEN 'pg_class'::regclass THEN pg_get_indexdef(objid)
                    WHEN 'pg_statistic_ext'::regclass THEN pg_get_statisticsobjdef(objid)
                    WHEN 'pg_constraint'::regclass THEN (
                      SELECT format('ALTER TABLE %%s ADD CONSTRAINT %%I %%s',
                          conrelid::regclass, conname, pg_get_constraintdef(oid))
                        FROM pg_constraint WHERE oid = objid)
                  END %s
                """
                    .formatted(dependents(table, columns))));
    statements.addAll(
        sql.textsOf(
            ("SELECT format('ALTER TABLE %%s ALTER %%I SET NOT NULL', attrelid::regclass, attname)"
                    + " FROM pg_attribute WHERE attnotnull AND %s")
                .formatted(isOneOf(table, columns))));
    statements.addAll(grantsOnColumns(table, columns, sql));
    return statements;
  }

  /** For when the view has been dropped, and made again with those columns. */
  static List<String> statementsThatRestoreView(String view, List<String> columns, Statements sql)
      throws SQLException {
    List<String> statements =
        new ArrayList<>(
            sql.textsOf(
                "SELECT %s FROM pg_class, aclexplode(relacl) WHERE oid = %s::regclass"
                    .formatted(grant("''", view), literal(view))));
    statements.addAll(grantsOnColumns(view, columns, sql));
    return statements;
  }

  private static List<String> grantsOnColumns(String relation, List<String> columns, Statements sql)
      throws SQLException {
    return sql.textsOf(
        "SELECT %s FROM pg_attribute, aclexplode(attacl) WHERE %s"
            .formatted(grant("format('(%I)', attname)", relation), isOneOf(relation, columns)));
  }

  /** An expression for the statement that makes a row of {@code aclexplode}. */
  private static String grant(String columnList, String relation) {
    return """
        concat_ws(' ', 'GRANT', privilege_type, %s, 'ON', %s, 'TO',
          CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
          CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
        """
        .formatted(columnList, literal(relation));
  }

  private static String dependents(String table, List<String> columns) {
    return """
        FROM (SELECT DISTINCT classid, objid FROM pg_depend
          JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
          WHERE refclassid = 'pg_class'::regclass AND deptype = 'a' AND %s) dependent
        """
        .formatted(isOneOf(table, columns));
  }

  private static String isOneOf(String relation, List<String> columns) {
    return "attrelid = %s::regclass AND attname IN (%s)"
        .formatted(
            literal(relation), columns.stream().map(SqlText::literal).collect(joining(", ")));
  }
}
