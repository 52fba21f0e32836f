/** A value whose sender keeps no alias belongs to the receiver, which may change it. */
public class Main extends Boxes {
  static class Store extends Entity {
    List<Integer> items;
    final int[] cells;

    Store(String key, List<Integer> items, int[] cells) {
      super(key);
      this.items = items;
      this.cells = cells;
    }

    List<Integer> copy() {
      return new ArrayList<>(items);
    }

    List<Integer> doubled() {
      List<Integer> out = new ArrayList<>();
      for (int item : items) {
        out.add(item * a().pass(2));
      }
      return out;
    }

    void replace(List<Integer> fresh) {
      items = fresh;
    }

    @Workflow
    public int grow() {
      items.add(++cells[0]);
      return items.size();
    }
  }

  @Workflow
  public static int givenToAConstructor() {
    return new Store("s", new ArrayList<>(List.of(1)), new int[1]).grow();
  }

  // > Store/s.grow
  @Workflow
  public static List<Integer> returnedCopyIsChanged() {
    List<Integer> mine = Entity.get(Store.class, "s").copy();
    mine.add(b().tick());
    mine.sort(Comparator.reverseOrder());
    return mine;
  }

  @Workflow
  public static List<Integer> builtResultIsChanged() {
    List<Integer> mine = Entity.get(Store.class, "s").doubled();
    mine.removeFirst();
    return mine;
  }

  @Workflow
  public static int builtThenHandedOver() {
    List<Integer> fresh = new ArrayList<>();
    for (Box box : all()) {
      fresh.add(box.tick());
    }
    Store store = Entity.get(Store.class, "s");
    store.replace(fresh);
    return store.grow();
  }
  // > Store/s.grow
}
