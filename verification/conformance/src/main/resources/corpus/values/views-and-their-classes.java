import baton.*;
import java.util.*;

/** The JDK keeps some views, and has a class for each kind. Baton's are made afresh, and share. */
public class Main extends Boxes {
  static <M extends Map<String, Integer>> M filled(M map) {
    map.put("a", a().tick());
    return map;
  }

  @Workflow
  public static List<Boolean> aPlainMapKeepsItsViews() {
    Map<String, Integer> map = filled(new HashMap<>());
    TreeMap<String, Integer> tree = new TreeMap<>(map);
    return List.of(
        map.keySet() == map.keySet(),
        map.values().equals(map.values()),
        b().echo(map.entrySet()) == map.entrySet(),
        new HashSet<>(List.of(map.values())).contains(map.values()),
        map.values().equals(new HashMap<>(map).values()),
        tree.keySet() == tree.navigableKeySet());
  }

  @Workflow
  public static boolean equalKeysAreStillEqual() {
    TreeMap<String, Integer> map = filled(new TreeMap<>());
    return Objects.equals(map.keySet(), map.descendingKeySet());
  }

  // > shares
  @Workflow
  public static boolean viewsOfARange() {
    Map<String, Integer> map = filled(new TreeMap<>()).headMap("b");
    return map.values().equals(map.values());
  }

  // > shares
  @Workflow
  public static boolean viewsOfAReadOnlyMap() {
    Map<String, Integer> map = Collections.unmodifiableMap(filled(new HashMap<>()));
    return map.keySet() == map.keySet();
  }

  static List<Boolean> typesOf(Object value) {
    return List.of(
        value instanceof TreeSet,
        value instanceof TreeMap,
        value instanceof SequencedCollection,
        value instanceof RandomAccess _,
        value instanceof Cloneable,
        TreeSet.class.isInstance(value));
  }

  @Workflow
  public static List<List<Boolean>> aViewIsNotItsCollection() {
    TreeMap<String, Integer> tree = filled(new TreeMap<>());
    List<Object> values =
        List.of(
            tree,
            tree.keySet(),
            tree.headMap("b"),
            new TreeSet<>(tree.keySet()),
            filled(new HashMap<>()).keySet(),
            filled(new LinkedHashMap<>()).values(),
            Set.of(1),
            Collections.unmodifiableList(new ArrayList<>()),
            Collections.unmodifiableList(new LinkedList<>()));
    return values.stream().map(Main::typesOf).toList();
  }

  // > aborts
  @Workflow
  public static String castOfAView() {
    try {
      return ((TreeSet<String>) filled(new TreeMap<>()).keySet()).first();
    } catch (ClassCastException e) {
      throw new Oops("not a TreeSet");
    }
  }

  // > shares
  @Workflow
  public static int switchOnAView() {
    return switch (filled(new TreeMap<>()).keySet()) {
      case TreeSet<String> _ -> 1;
      default -> 2;
    };
  }

  @Workflow
  public static String printedClasses() {
    Object list = new ArrayList<>();
    return "a "
        + list.getClass()
        + HashMap.class.toString()
        + new StringBuilder().append(TreeSet[].class);
  }

  // > shares
  @Workflow
  public static String classPrintedByTheJdk() {
    return List.of(ArrayList.class).toString();
  }

  // > shares
  @Workflow
  public static String nameOfAViewsClass() {
    return filled(new HashMap<>()).keySet().getClass().getSimpleName();
  }

  // > shares
  @Workflow
  public static boolean classOfASortedView() {
    return filled(new TreeMap<>()).keySet().getClass() == TreeSet.class;
  }
}
