package baton.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.IndexKeys;
import baton.abi.EntityType;
import baton.engine.state.Change;
import baton.engine.state.StateKey;
import baton.steps.UnreadableState;
import baton.steps.calls.HiddenIndex;
import baton.steps.program.Program;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Turns stored changes into the text of {@code COPY}. Threads may share one. */
final class Rows {
  /** What a row says of its key. */
  enum Kind {
    VALUE,
    DELETION,
    /** That does no harm if a later row replaces it, as a migration's does. */
    UNREADABLE
  }

  /** Rows for one table. Each has its order and kind, and then the table's own columns. */
  record Copied(Layout.Table table, byte[] text, Set<Kind> kinds) {}

  private record Target(EntityType type, Layout.Table table, Map<String, Integer> places) {}

  private record Draft(Target target, StringBuilder text, Set<Kind> kinds) {}

  /** In an index's path, where its name ends and its first group begins. */
  private static final String END_OF_NAME = "\0/";

  final Program program;
  final Layout layout;
  private final Map<String, Target> targets = new HashMap<>();

  Rows(Program program, Layout layout) {
    this.program = program;
    this.layout = layout;
    Map<String, EntityType> types = new HashMap<>();
    program.entityTypes().forEach(type -> types.put(type.name(), type));
    for (Layout.Table table : layout.tables()) {
      Map<String, Integer> places = new HashMap<>();
      table.columns().forEach(column -> places.put(column.member(), places.size()));
      targets.put(table.typeName(), new Target(types.get(table.typeName()), table, places));
    }
  }

  /** Of two rows for one key, that with the higher order counts. It needs a runner's thread. */
  List<Copied> of(List<Change> changes, long order, Predicate<String> isWantedType) {
    Program.StateWriter states = program.newStateWriter();
    Map<String, Draft> drafts = new HashMap<>();
    for (Change change : changes) {
      StateKey name = change.isRequest() ? null : StateKey.decode(change.key());
      if (name != null
          && targets.get(name.typeName()) instanceof Target target
          && isWantedType.test(name.typeName())) {
        Draft draft =
            drafts.computeIfAbsent(
                name.typeName(),
                _ -> new Draft(target, new StringBuilder(), EnumSet.noneOf(Kind.class)));
        String[] values = new String[target.table().columns().size()];
        Kind kind = read(states, target, name.key(), change.value(), values);
        draft.kinds().add(kind);
        StringBuilder text = draft.text().append(order).append('\t').append(kind.ordinal());
        SqlText.appendCopied(
            SqlText.storable(name.key(), SqlText.MAX_KEY_BYTES), text.append('\t'));
        for (String value : values) {
          SqlText.appendCopied(value, text.append('\t'));
        }
        text.append('\n');
      }
    }
    return drafts.values().stream()
        .map(
            draft ->
                new Copied(
                    draft.target().table(), draft.text().toString().getBytes(UTF_8), draft.kinds()))
        .toList();
  }

  /** The types of those entities that the other release shows otherwise, or cannot show. */
  Set<String> typesShownOtherwiseBy(Program other, List<Change> changes, Set<String> known) {
    Map<String, EntityType> otherTypes = new HashMap<>();
    other.entityTypes().forEach(type -> otherTypes.put(type.name(), type));
    Program.StateWriter states = program.newStateWriter();
    Program.StateWriter otherStates = other.newStateWriter();
    Set<String> found = new HashSet<>(known);
    for (Change change : changes) {
      StateKey name =
          change.isRequest() || change.isDeletion() ? null : StateKey.decode(change.key());
      if (name != null
          && targets.get(name.typeName()) instanceof Target target
          && !found.contains(name.typeName())) {
        String fields = fieldsOf(states, target.type(), name.key(), change.value());
        EntityType otherType = otherTypes.get(name.typeName());
        if (fields == null
            || !fields.equals(fieldsOf(otherStates, otherType, name.key(), change.value()))) {
          found.add(name.typeName());
        }
      }
    }
    return found;
  }

  /** Null if that code has no such type, or cannot read the stored form. */
  private static String fieldsOf(
      Program.StateWriter states, EntityType type, String key, byte[] stored) {
    try {
      return type == null ? null : states.json(type, key, stored);
    } catch (UnreadableState _) {
      return null;
    }
  }

  private static Kind read(
      Program.StateWriter states, Target target, String key, byte[] stored, String[] values) {
    if (stored == null) {
      return Kind.DELETION;
    }
    String fields = fieldsOf(states, target.type(), key, stored);
    if (fields == null) {
      return Kind.UNREADABLE;
    }
    try (JsonParser json = SqlType.parserOf(fields)) {
      json.nextToken();
      if (HiddenIndex.isNode(target.type().name())) {
        return readNode(json, values);
      }
      for (String member; (member = json.nextFieldName()) != null; json.skipChildren()) {
        json.nextToken();
        if (target.places().get(member) instanceof Integer place) {
          values[place] = target.table().columns().get(place).type().read(json);
        }
      }
      return Kind.VALUE;
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  /**
   * Fills the name, group, keys, values and children. Only a root knows the first two. An emptied
   * root counts as deleted, so that nothing stays of its group.
   */
  private static Kind readNode(JsonParser json, String[] values) throws IOException {
    List<String> keys = new ArrayList<>();
    String contents = null;
    boolean isLeaf = true;
    for (String member; (member = json.nextFieldName()) != null; json.skipChildren()) {
      JsonToken token = json.nextToken();
      switch (member) {
        case "level" -> isLeaf = json.getIntValue() == 0;
        case "values" -> contents = SqlType.JSONB.read(json);
        case "keys" -> {
          for (String key; (key = json.nextTextValue()) != null; ) {
            keys.add(key);
          }
        }
        case "path" -> {
          if (token == JsonToken.VALUE_STRING) {
            readPath(json.getText(), values);
          }
        }
        default -> {}
      }
    }
    if (isLeaf) {
      values[2] = keys.stream().map(Rows::jsonOfKey).toList().toString();
    }
    values[isLeaf ? 3 : 4] = contents;
    return keys.isEmpty() ? Kind.DELETION : Kind.VALUE;
  }

  private static void readPath(String path, String[] values) {
    int end = path.indexOf(END_OF_NAME);
    String name = IndexKeys.textOf(end < 0 ? path : path.substring(0, end + 1));
    String group =
        end < 0 ? "" : IndexKeys.escapedTextOf(path.substring(end + END_OF_NAME.length()));
    values[0] = SqlText.storable(name, Layout.MAX_INDEX_NAME_BYTES);
    values[1] = SqlText.storable(group, SqlText.MAX_KEY_BYTES);
  }

  private static String jsonOfKey(String encoded) {
    String text = SqlText.storable(IndexKeys.escapedTextOf(encoded));
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
