/** Two names for one object stay one object across a call, and across transactions. */
public class Main extends Boxes {
  static class Node {
    int number;
    Node next;
  }

  record Holder(List<Integer> list) {}

  record Point(int x) {}

  static class Ledger extends Entity {
    final Map<String, Node> byName = new HashMap<>();
    final List<Node> inOrder = new ArrayList<>();
    Node last;
    Point origin = new Point(0);
    Point cursor = origin;

    Ledger(String key) {
      super(key);
    }

    @Workflow
    public int post(String name) {
      Node node = byName.computeIfAbsent(name, _ -> new Node());
      inOrder.add(node);
      node.number += a().tick();
      node.next = last;
      last = node;
      node.number += b().tick();
      return inOrder.getFirst().number + byName.get(name).number;
    }

    @Workflow
    public int adoptsALocalLate() {
      Node fresh = new Node();
      fresh.number = a().tick();
      inOrder.add(fresh);
      b().tick();
      fresh.number *= 2;
      return inOrder.getLast().number;
    }

    @Workflow
    public int helperHoldsTheAlias() {
      return bump(inOrder.getFirst()) + inOrder.getFirst().number;
    }

    static int bump(Node node) {
      node.number += a().tick();
      return node.number += b().tick();
    }

    @Workflow
    public int aliasInsideARecord() {
      List<Integer> numbers = new ArrayList<>();
      Holder holder = new Holder(numbers);
      List<Node> view = Collections.unmodifiableList(inOrder);
      Optional<Node> maybe = Optional.of(last);
      List<Node> fixed = List.of(last);
      a().tick();
      numbers.add(1);
      inOrder.add(new Node());
      maybe.get().number++;
      fixed.get(0).number++;
      return holder.list().size() + view.size() + last.number;
    }

    @Workflow
    public String identity() {
      Node held = last;
      Point point = origin;
      a().tick();
      return (held == last)
          + " "
          + (point == origin)
          + (cursor == origin)
          + (inOrder.getFirst() == byName.get("x"));
    }

    @Workflow
    public void detachesThenFails() {
      Node node = inOrder.removeFirst();
      byName.clear();
      a().tick();
      node.number = -1;
      node.next = node;
      b().fail("undo");
    }
  }

  @Workflow
  public static String locals() {
    List<Integer> first = new ArrayList<>();
    List<Integer> second = first;
    int[] cells = new int[1];
    Object[] nest = {cells, cells};
    a().tick();
    first.add(b().tick());
    ((int[]) nest[0])[0] = c().tick();
    return second + " " + ((int[]) nest[1])[0] + cells[0] + (first == second);
  }

  @Workflow
  public static int callerAndHelper() {
    Node node = new Node();
    Ledger.bump(node);
    return node.number;
  }

  @Workflow
  public static String recordsKeepTheirIdentity() {
    Point first = new Point(1);
    Point same = first;
    Point twin = new Point(1);
    a().tick();
    return (first == same) + " " + (first == twin) + same(first, same);
  }

  static boolean same(Point left, Point right) {
    b().tick();
    return left == right;
  }

  @Workflow
  public static String arrayBehindAList() {
    Integer[] cells = {1, 2};
    List<Integer> list = Arrays.asList(cells);
    a().tick();
    cells[0] = b().tick();
    list.set(1, c().tick());
    return list + Arrays.toString(cells);
  }

  @Workflow
  public static void open() {
    new Ledger("l");
  }
  // > Ledger/l.post ["x"]
  // > Ledger/l.post ["y"]
  // > Ledger/l.post ["x"]
  // > Ledger/l.adoptsALocalLate
  // > aborts Ledger/l.detachesThenFails
  // > Ledger/l.helperHoldsTheAlias
  // > Ledger/l.aliasInsideARecord
  // > Ledger/l.identity
}
