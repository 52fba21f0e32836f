// ! may be refused
/** The shared object is typed Object, so only the run can tell. */
public class Main extends Boxes {
  static class Cell {
    int number;
  }

  static class Keeper extends Entity {
    Object kept;

    Keeper(String key) {
      super(key);
    }

    void keep(Object thing) {
      kept = thing;
    }

    Object kept() {
      return kept;
    }

    String show() {
      return kept instanceof Cell cell
          ? "" + cell.number
          : kept instanceof int[] cells ? Arrays.toString(cells) : "" + kept;
    }
  }

  static String after(Object thing, Runnable change) {
    Keeper keeper = new Keeper(Request.id());
    keeper.keep(thing);
    try {
      change.run();
    } catch (Throwable e) {
      return "caught";
    }
    return keeper.show();
  }

  // > shares
  @Workflow
  public static String field() {
    Cell cell = new Cell();
    return after(cell, () -> cell.number++);
  }

  // > shares
  @Workflow
  public static String filled() {
    int[] cells = {2, 1};
    return after(cells, () -> Arrays.sort(cells));
  }

  // > shares
  @Workflow
  public static String copiedInto() {
    int[] cells = {2, 1};
    return after(cells, () -> System.arraycopy(cells, 0, cells, 1, 1));
  }

  // > shares
  @Workflow
  public static String entry() {
    Map<String, Integer> map = new TreeMap<>(Map.of("k", 1));
    var entry = map.entrySet().iterator().next();
    return after(map, () -> entry.setValue(2));
  }

  // > shares
  @Workflow
  public static String iterator() {
    List<Integer> list = new LinkedList<>(List.of(1));
    var each = list.iterator();
    each.next();
    return after(list, each::remove);
  }

  // > shares
  @Workflow
  public static String backingArray() {
    Integer[] cells = {1};
    return after(Arrays.asList(cells), () -> cells[0] = 2);
  }

  // > shares
  @Workflow
  public static String keySet() {
    Map<String, Integer> map = new TreeMap<>();
    return after(map.keySet(), () -> map.put("k", 1));
  }

  // > shares
  @Workflow
  public static String subList() {
    List<Integer> list = new ArrayList<>(List.of(1, 2));
    return after(list.subList(0, 1), () -> list.set(0, 9));
  }

  // > shares
  @Workflow
  public static String insideOptional() {
    BitSet bits = new BitSet();
    return after(Optional.of(bits), () -> bits.set(1));
  }

  // > shares
  @Workflow
  public static String accessOrder() {
    Map<String, Integer> map = new LinkedHashMap<>(4, 1, true);
    map.put("x", 1);
    map.put("y", 2);
    return after(map, () -> map.get("x"));
  }

  // > shares
  @Workflow
  public static String collected() {
    List<Integer> list = Stream.of(1).collect(Collectors.toList());
    return after(list, () -> list.add(2));
  }
}
