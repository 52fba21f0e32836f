package baton.cli.sync;

import static baton.cli.sync.SqlText.identifier;
import static java.util.stream.Collectors.joining;

import baton.abi.EntityType;
import baton.abi.Unsigned;
import baton.abi.codec.StoredClasses;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenMembers;
import baton.steps.calls.StateJson;
import baton.steps.program.Program;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tables and views for one release of an application. It is stored beside them as JSON, so a
 * sync alters only what a sync has made, and users' own indexes, views and grants stay.
 *
 * <p>An index's entries are stored as its leaves are, up to 128 in a row, and shown by views. A row
 * for each entry would make every change to a leaf cost that many.
 */
record Layout(List<Table> tables, List<View> views) {
  static final Layout EMPTY = new Layout(List.of(), List.of());
  static final String POSITION = "sync_position";
  static final String NODES = "index_nodes";
  static final int MAX_INDEX_NAME_BYTES = 600;

  private static final String ENTRIES = "index_entries";

  /** Besides the key, PostgreSQL's own. */
  private static final List<String> RESERVED_COLUMNS =
      List.of("key", "tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");

  private static final Table NODE_TABLE =
      new Table(
          HiddenIndex.NODE_TYPE,
          NODES,
          List.of(
              new Column("", "name", SqlType.TEXT),
              new Column("", "group", SqlType.TEXT),
              new Column("", "keys", SqlType.JSONB),
              new Column("", "values", SqlType.JSONB),
              new Column("", "children", SqlType.JSONB)),
          Table.CURRENT_FORM);

  /** The member is its name in the feed's JSON. */
  record Column(String member, String name, SqlType type) {
    String definition() {
      return identifier(name) + " " + type.sql;
    }
  }

  /**
   * Each also has a key.
   *
   * @param form how its values are written. A table of another form is loaded anew
   */
  record Table(String typeName, String name, List<Column> columns, int form) {
    static final int CURRENT_FORM = 1;

    Optional<Column> columnNamed(String wanted) {
      return columns.stream().filter(column -> column.name().equals(wanted)).findAny();
    }

    List<Column> lackingIn(Table other) {
      return columns.stream().filter(column -> !other.columns.contains(column)).toList();
    }

    /** Whether it has that field, in a type whose values the wider column holds exactly. */
    boolean widensTo(Column wider) {
      return columnNamed(wider.name())
          .filter(own -> own.member().equals(wider.member()) && own.type().widensTo(wider.type()))
          .isPresent();
    }

    /** For a {@code CREATE TABLE}. Keys compare by their bytes, which is quickest. */
    String definitions() {
      return "key text COLLATE \"C\""
          + columns.stream().map(each -> ", " + each.definition()).collect(joining());
    }
  }

  record View(String name, String query) {}

  static Layout of(Program program, String schema) {
    Set<String> taken = new HashSet<>(List.of(POSITION, NODES, ENTRIES));
    List<Table> tables = new ArrayList<>(List.of(NODE_TABLE));
    for (EntityType type :
        program.declaredTypes().stream().sorted(Comparator.comparing(EntityType::name)).toList()) {
      tables.add(
          new Table(
              type.name(),
              freeName(type.name(), taken),
              columnsOf(type, program.classOf(type)),
              Table.CURRENT_FORM));
    }

    String entries =
        ("FROM %s.%s node, ROWS FROM (jsonb_array_elements_text(node.keys),"
                + " jsonb_array_elements(node.values)) entry(key, value)")
            .formatted(identifier(schema), NODES);
    List<View> views = new ArrayList<>();
    views.add(new View(ENTRIES, "SELECT node.name, node.group, entry.key, entry.value " + entries));
    valueTypesOfIndexes(program)
        .forEach(
            (name, valueType) ->
                views.add(
                    new View(
                        freeName("index_" + name, taken),
                        "SELECT node.group, entry.key%s %s WHERE node.name = %s"
                            .formatted(
                                valueColumns(valueType),
                                entries,
                                SqlText.literal(SqlText.storable(name, MAX_INDEX_NAME_BYTES))))));
    return new Layout(tables, views);
  }

  Optional<View> viewNamed(String name) {
    return views.stream().filter(view -> view.name().equals(name)).findAny();
  }

  Optional<Table> tableNamed(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findAny();
  }

  private static List<Column> columnsOf(EntityType type, Class<?> entityClass) {
    Set<String> taken = new HashSet<>(RESERVED_COLUMNS);
    List<Column> columns = columnsOf(entityClass, taken);
    if (type.hasPending()) {
      columns.add(new Column("$wakeAt", freeName("$wakeAt", taken), SqlType.TIMESTAMPTZ));
      columns.add(new Column("$effects", freeName("$effects", taken), SqlType.JSONB));
    }
    if (StoredClasses.fieldsOf(entityClass).keySet().stream()
        .anyMatch(name -> name.startsWith(HiddenMembers.RUN_FIELD_PREFIX))) {
      columns.add(new Column("$run", freeName("$run", taken), SqlType.JSONB));
    }
    return columns;
  }

  private static List<Column> columnsOf(Class<?> type, Set<String> taken) {
    List<Column> columns = new ArrayList<>();
    StateJson.exportedFieldsOf(type)
        .forEach(
            (name, field) -> columns.add(new Column(name, freeName(name, taken), typeOf(field))));
    return columns;
  }

  private static SqlType typeOf(Field field) {
    return field.isAnnotationPresent(Unsigned.class) && !field.getType().isArray()
        ? SqlType.NUMERIC
        : SqlType.of(field.getGenericType());
  }

  /** A record has a column for each component. */
  private static String valueColumns(Type valueType) {
    if (!(valueType instanceof Class<?> type && type.isRecord())) {
      return ", " + SqlType.of(valueType).castFrom("entry.value") + " AS value";
    }
    return columnsOf(type, new HashSet<>(List.of("group", "key"))).stream()
        .map(
            column -> {
              String member = SqlText.literal(SqlText.storable(column.member()));
              return ", %s AS %s"
                  .formatted(
                      column.type().castFrom("(entry.value -> " + member + ")"),
                      identifier(column.name()));
            })
        .collect(joining());
  }

  /** Of the indexes that statics hold, by name. Statics that disagree leave the type open. */
  private static Map<String, Type> valueTypesOfIndexes(Program program) {
    Map<String, Type> types = new TreeMap<>();
    for (Class<?> each : program.classes()) {
      for (Field field : each.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            && field.getType().getName().equals(HiddenIndex.INDEX_CLASS)
            && field.trySetAccessible()
            && StoredClasses.read(field, null) instanceof Object index) {
          Type declared =
              field.getGenericType() instanceof ParameterizedType generic
                  ? generic.getActualTypeArguments()[0]
                  : Object.class;
          types.merge(
              HiddenIndex.nameOf(index),
              declared,
              (first, second) -> first.equals(second) ? first : Object.class);
        }
      }
    }
    return types;
  }

  /** A name that is taken gets an underscore at its end. */
  private static String freeName(String wanted, Set<String> taken) {
    String name = SqlText.storable(wanted, SqlText.MAX_NAME_BYTES);
    return taken.add(name) ? name : freeName(wanted + "_", taken);
  }
}
