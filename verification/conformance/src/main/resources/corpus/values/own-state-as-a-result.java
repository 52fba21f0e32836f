/**
 * A workflow's result goes to the client, so an entity may return its own state and change it
 * later.
 */
public class Main extends Boxes {
  static class Item {
    String name;
    int count;

    Item(String name) {
      this.name = name;
    }
  }

  record View(List<Item> items, int[] totals) {}

  static class Cart extends Entity {
    final List<Item> items = new ArrayList<>();
    final int[] totals = new int[2];
    final Map<String, Integer> counts = new TreeMap<>();
    final StringBuilder notes = new StringBuilder();
    List<String> tags = new ArrayList<>();
    Item last;

    Cart(String key) {
      super(key);
    }

    @Workflow
    public List<Item> add(String name) {
      items.add(new Item(name));
      items.getFirst().count += a().tick();
      counts.merge(name, 1, Integer::sum);
      notes.append(name);
      totals[0]++;
      return items;
    }

    @Workflow
    public View view() {
      return new View(Collections.unmodifiableList(items), totals);
    }

    @Workflow
    public Map<String, Integer> counts() {
      b().tick();
      return counts;
    }

    @Workflow
    public String keepsItsArguments(List<String> given, Item item) {
      tags = given;
      tags.add(a().name());
      last = item;
      last.count++;
      return tags + notes.toString();
    }

    @Workflow
    public int changesThemLater() {
      tags.add("later");
      return ++last.count + tags.size();
    }

    @Workflow
    public int viaItsOwnName() {
      Cart self = Entity.get(getClass(), key());
      List<Integer> scratch = List.of(totals[0]);
      self.totals(scratch);
      return self.add("self").size() + items.size();
    }

    void totals(List<Integer> numbers) {
      totals[1] += numbers.getFirst();
    }
  }

  @Workflow
  public static void open() {
    new Cart("c");
  }
  // > Cart/c.add ["x"]
  // > Cart/c.view
  // > Cart/c.counts
  // > Cart/c.add ["y"]
  // > Cart/c.keepsItsArguments [["t"], {"name": "n", "count": 1}]
  // > Cart/c.changesThemLater
  // > Cart/c.viaItsOwnName
  // > Cart/c.add ["z"]
}
