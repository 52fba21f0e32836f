/** Aborts after changes that are easy to miss, or to undo in the wrong order. */
public class Main extends Boxes {
  static class Item implements Cloneable {
    int number;
    Item other;

    @Override
    public Item clone() {
      try {
        return (Item) super.clone();
      } catch (CloneNotSupportedException e) {
        throw new AssertionError(e);
      }
    }
  }

  static class Stock extends Entity {
    Item item = new Item();
    int[] cells = {1, 2, 3};
    final int[][] grid = new int[2][2];
    List<Item> items = new ArrayList<>();
    final Map<String, int[]> rows = new TreeMap<>();
    Optional<Item> maybe = Optional.of(new Item());
    final List<Item> fixed = List.of(new Item());
    Map.Entry<String, Item> entry = Map.entry("k", new Item());
    final StringBuilder text = new StringBuilder("t");
    String[] words = "b a".split(" ");
    Object[] collected = Stream.of(1, 2).toArray();
    char[] letters = "xy".toCharArray();
    int[] summed = IntStream.range(0, 3).toArray();
    List<Integer> fromAStream = Stream.of(1).collect(Collectors.toCollection(LinkedList::new));

    Stock(String key) {
      super(key);
    }

    @Workflow
    public void deep(boolean fails) {
      grid[1][0]++;
      maybe.get().number++;
      fixed.getFirst().number++;
      entry.getValue().number++;
      rows.computeIfAbsent("r", _ -> new int[1])[0]++;
      text.append(a().tick()).reverse().setCharAt(0, '#');
      words[0] += "!";
      collected[0] = b().tick();
      letters[1]++;
      summed[2]++;
      fromAStream.add(2);
      c().failIf(fails);
    }

    @Workflow
    public void clonesAndChanges(boolean fails) {
      Item copy = item.clone();
      copy.other = item;
      item = copy;
      a().tick();
      copy.number++;
      copy.other.number += 2;
      cells = cells.clone();
      b().tick();
      cells[0]++;
      c().failIf(fails);
    }

    @Workflow
    public void manyWritesToOneSlot(boolean fails) {
      for (int i = 0; i < 500; i++) {
        cells[i % 2] += i;
        item.number ^= i;
        items.add(item);
        if (i % 100 == 0) {
          a().tick();
        }
      }
      items.subList(2, items.size()).clear();
      c().failIf(fails);
    }

    @Workflow
    public void madeHereChangedAfterLeaving(Stock other, boolean fails) {
      items = new ArrayList<>();
      items.add(new Item());
      other.callBack(this);
      items.getFirst().number++;
      other.callBack(this);
      c().failIf(fails);
    }

    void callBack(Stock stock) {
      stock.touch();
      item.number++;
    }

    void touch() {
      items.getFirst().number += 10;
      items.add(items.getFirst());
    }

    @Workflow
    public String show() {
      return Arrays.deepToString(grid)
          + Arrays.toString(cells)
          + item.number
          + items.size()
          + text
          + (items.isEmpty() || items.getFirst() == items.getLast());
    }
  }

  @Workflow
  public static void open() {
    new Stock("s");
    new Stock("t");
  }
  // > aborts Stock/s.deep [true]
  // > Stock/s.deep [false]
  // > aborts Stock/s.deep [true]
  // > Stock/s.clonesAndChanges [false]
  // > aborts Stock/s.clonesAndChanges [true]
  // > aborts Stock/s.deep [true]
  // > aborts Stock/s.manyWritesToOneSlot [true]
  // > Stock/s.manyWritesToOneSlot [false]
  // > aborts Stock/s.madeHereChangedAfterLeaving ["t", true]
  // > Stock/s.madeHereChangedAfterLeaving ["t", false]
  // > Stock/s.show
}
