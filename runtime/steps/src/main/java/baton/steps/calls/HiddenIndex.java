package baton.steps.calls;

import baton.Entity;
import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;

/**
 * One node of the tree that holds a compiled index. Nodes are entities, but no user sees one.
 *
 * @param path of the group, in a root that has entries, and otherwise null
 * @param level zero in a leaf, whose values are the index's. Any other node's are its children.
 */
public record HiddenIndex(String path, int level, List<String> keys, List<Object> values) {
  /** The nodes' entity type. A compiler would not give that name to a class of the user's. */
  public static final String NODE_TYPE = "$IndexNode";

  public static final String NODE_CLASS = "baton.library." + NODE_TYPE;

  /** An application has its own copy of this class, so it is known only by its name. */
  public static final String INDEX_CLASS = "baton.Index";

  public static boolean isNode(String typeName) {
    return typeName.equals(NODE_TYPE);
  }

  public static boolean isNode(Class<?> type) {
    return type.getName().equals(NODE_CLASS);
  }

  /** Reading its lists needs what {@code Program.inspect} sets up. */
  @SuppressWarnings("unchecked")
  public static HiddenIndex of(Entity node) {
    Map<String, Field> fields = StoredClasses.fieldsOf(node.getClass());
    return new HiddenIndex(
        (String) StoredClasses.read(fields.get("path"), node),
        levelOf(node),
        List.copyOf((List<String>) StoredClasses.read(fields.get("keys"), node)),
        List.copyOf((List<Object>) StoredClasses.read(fields.get("values"), node)));
  }

  public static int levelOf(Entity node) {
    return (Integer) StoredClasses.read(StoredClasses.fieldsOf(node.getClass()).get("level"), node);
  }

  /** The name that was given to {@code Index.named}. */
  public static String nameOf(Object index) {
    return (String) StoredClasses.read(StoredClasses.fieldsOf(index.getClass()).get("name"), index);
  }
}
