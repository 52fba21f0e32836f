/** Cursors into an entity's own collections stay live across calls. */
public class Main extends Boxes {
  static class Shelf extends Entity {
    final List<Box> list = new ArrayList<>(all());
    final LinkedList<Integer> linked = new LinkedList<>(List.of(1, 2, 3, 4));
    final Map<String, Integer> hashed = new HashMap<>(Map.of("a", 1, "b", 2, "c", 3));
    final TreeMap<Integer, List<Integer>> sorted = new TreeMap<>();
    final Set<Box> set = new LinkedHashSet<>(all());
    final Deque<Integer> deque = new ArrayDeque<>(List.of(5, 6, 7));
    final BitSet bits = new BitSet();

    Shelf(String key) {
      super(key);
    }

    @Workflow
    public int removes() {
      for (Iterator<Box> each = list.iterator(); each.hasNext(); ) {
        Box box = each.next();
        if (box.odd()) {
          box.tick();
          each.remove();
        }
      }
      list.add(a());
      return list.size();
    }

    @Workflow
    public String listIterator() {
      ListIterator<Integer> each = linked.listIterator();
      while (each.hasNext()) {
        int item = each.next();
        each.set(item + a().tick());
        if (item % 3 == 0) {
          each.add(b().tick());
        }
      }
      while (each.hasPrevious()) {
        if (each.previous() % 2 == c().pass(0)) {
          each.remove();
        }
      }
      return linked.toString();
    }

    @Workflow
    public String entries() {
      for (Map.Entry<String, Integer> entry : hashed.entrySet()) {
        entry.setValue(entry.getValue() + Entity.get(Box.class, entry.getKey()).tick());
      }
      return new TreeMap<>(hashed).toString();
    }

    @Workflow
    public String nestedAndViews() {
      for (int i = 0; i < 4; i++) {
        sorted.computeIfAbsent(i % 3, _ -> new ArrayList<>()).add(a().tick());
      }
      for (List<Integer> row : sorted.tailMap(1, true).descendingMap().values()) {
        for (int i = 0; i < row.size(); i++) {
          row.set(i, row.get(i) + b().tick());
        }
      }
      return sorted.toString();
    }

    @Workflow
    public String twoCursors() {
      String out = "";
      for (Box first : set) {
        for (Box second : set) {
          out += first.add(second.get() % 5) + ",";
        }
      }
      return out;
    }

    @Workflow
    public int drains() {
      int sum = 0;
      for (var each = deque.descendingIterator(); each.hasNext(); ) {
        sum += a().add(each.next());
      }
      while (deque.size() > 1) {
        sum += b().add(deque.poll());
      }
      deque.push(c().tick());
      deque.add(c().tick());
      return sum;
    }

    @Workflow
    public String subListAndBits() {
      linked.addAll(List.of(9, 8, 7));
      List<Integer> window = linked.subList(1, 3);
      bits.set(a().tick() % 50);
      window.add(b().tick());
      for (int i = bits.nextSetBit(0); i >= 0; i = bits.nextSetBit(i + 1)) {
        window.set(0, c().add(i));
      }
      window.remove(1);
      return linked + "" + bits;
    }

    @Workflow
    public String removingTheSecondLastEndsQuietly() {
      List<Box> boxes = new ArrayList<>(all());
      String out = "";
      for (Box box : boxes) {
        out += box.name();
        if (box == b()) {
          boxes.remove(box);
        }
      }
      return out;
    }

    @Workflow
    public void failsHalfWay() {
      for (var each = set.iterator(); each.hasNext(); ) {
        Box box = each.next();
        each.remove();
        deque.addFirst(box.failIf(box == c()));
      }
    }
  }

  @Workflow
  public static void open() {
    new Shelf("s");
  }
  // > Shelf/s.removes
  // > Shelf/s.listIterator
  // > Shelf/s.entries
  // > Shelf/s.nestedAndViews
  // > aborts Shelf/s.failsHalfWay
  // > Shelf/s.twoCursors
  // > Shelf/s.drains
  // > Shelf/s.subListAndBits
  // > Shelf/s.removingTheSecondLastEndsQuietly
}
