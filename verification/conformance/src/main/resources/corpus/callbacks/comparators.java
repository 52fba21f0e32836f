/** The JDK's sorts and trees make the same comparisons in the same order. */
public class Main extends Boxes {
  record Bid(Box box) implements Comparable<Bid> {
    public int compareTo(Bid other) {
      c().note(box + "?" + other.box);
      return Integer.compare(box.get(), other.box.get());
    }
  }

  static List<Box> many() {
    List<Box> boxes = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      boxes.add(new Box(Request.id() + i, i * 5 % 7));
    }
    return boxes;
  }

  @Workflow
  public static List<Box> sortsAList() {
    List<Box> boxes = many();
    boxes.sort(
        Comparator.comparingInt((Box box) -> box.get() / 2)
            .reversed()
            .thenComparing(box -> a().note(box.key())));
    return boxes;
  }

  @Workflow
  public static Box[] sortsAnArray() {
    Box[] boxes = many().toArray(Box[]::new);
    Arrays.sort(boxes, (x, y) -> a().pass(x.value - y.value));
    return boxes;
  }

  @Workflow
  public static String naturalOrder() {
    List<Bid> bids = new ArrayList<>(many().stream().map(Bid::new).toList());
    Collections.sort(bids);
    return bids + " " + Collections.binarySearch(bids, bids.get(2)) + Collections.max(bids);
  }

  @Workflow
  public static String treeAndHeap() {
    TreeMap<Box, Integer> tree = new TreeMap<>(Comparator.comparing(Box::get));
    PriorityQueue<Bid> heap = new PriorityQueue<>();
    for (Box box : many()) {
      tree.put(box, tree.size());
      heap.add(new Bid(box));
    }
    return tree.headMap(a()).size() + " " + tree + heap.poll() + heap.poll();
  }

  @Workflow
  public static String comparatorThrowsHalfWay() {
    List<Box> boxes = many();
    int[] turns = {0};
    try {
      boxes.sort(
          (x, y) -> {
            a().failIf(++turns[0] == 6);
            return x.get() - y.get();
          });
    } catch (Oops e) {
      return boxes.toString();
    }
    return "sorted";
  }

  @Workflow
  public static String streamSorts() {
    return many().stream()
            .sorted(Comparator.comparing(Box::get, Comparator.reverseOrder()))
            .limit(3)
            .map(Box::name)
            .toList()
        + ""
        + all().stream().min(Comparator.comparingLong(Box::tickWide));
  }

  static class Board extends Entity {
    final List<Box> ranking = new ArrayList<>(all());

    Board(String key) {
      super(key);
    }

    @Workflow
    public List<Box> rank(int sign, boolean fails) {
      ranking.sort(Comparator.comparingInt(box -> sign * box.get()));
      a().failIf(fails);
      return List.copyOf(ranking);
    }
  }

  @Workflow
  public static void open() {
    new Board("b");
  }
  // > aborts Board/b.rank [-1, true]
  // > Board/b.rank [1, false]
  // > Board/b.rank [-1, false]
}
