// ! may be refused
/** A view in a field stays a view of the same collection, or else is refused. */
public class Main extends Boxes {
  static class Viewer extends Entity {
    final TreeMap<Integer, String> map = new TreeMap<>();
    final List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
    Collection<?> view = List.of();
    Map<Integer, String> part = Map.of();

    Viewer(String key) {
      super(key);
    }

    @Workflow
    public void look(int kind) {
      switch (kind) {
        case 0 -> view = map.keySet();
        case 1 -> view = map.values();
        case 2 -> view = list.reversed();
        default -> part = map.headMap(100);
      }
    }

    @Workflow
    public String grow() {
      map.put(a().tick(), "v");
      list.add(b().tick());
      return view + " " + part;
    }
  }

  @Workflow
  public static void open() {
    new Viewer("v");
  }
  // > shares Viewer/v.look [0]
  // > Viewer/v.grow
  // > shares Viewer/v.look [1]
  // > Viewer/v.grow
  // > shares Viewer/v.look [2]
  // > Viewer/v.grow
  // > shares Viewer/v.look [3]
  // > Viewer/v.grow
}
