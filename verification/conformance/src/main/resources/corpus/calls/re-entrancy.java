/** A calls B calls A, while A's frame holds values, aliases and iterators. */
public class Main extends Boxes {
  static class Peer extends Entity {
    int count;
    int[] cells = new int[3];
    List<Integer> items = new ArrayList<>(List.of(1, 2, 3));
    Peer other;

    Peer(String key) {
      super(key);
    }

    int bounce(int left) {
      int before = count++;
      int deeper = left == 0 ? 0 : other.bounce(left - 1);
      return before + count * 10 + deeper * 2;
    }

    int ask(int what) {
      return other.answer(what);
    }

    int answer(int what) {
      switch (what) {
        case 0 -> count += 100;
        case 1 -> cells[1] += 7;
        case 2 -> cells = new int[] {9, 9, 9};
        case 3 -> items.add(items.size());
        case 4 -> items.set(2, 50 + count++);
        case 5 -> items = new ArrayList<>(List.of(8));
        default -> {
          count++;
          throw new Oops("back");
        }
      }
      return 1;
    }

    @Workflow
    public int staleRead() {
      count += other.ask(0);
      return count + other.ask(0) + count;
    }

    @Workflow
    public String aliasSeesTheChange() {
      int[] alias = cells;
      other.ask(1);
      alias[0] = alias[1];
      return Arrays.toString(cells);
    }

    @Workflow
    public String aliasOutlivesTheField() {
      int[] alias = cells;
      cells[0] = other.ask(2);
      alias[2] = -1;
      return Arrays.toString(alias) + Arrays.toString(cells);
    }

    @Workflow
    public String iteratorNotices() {
      int turns = 0;
      try {
        for (int item : items) {
          turns += item * other.ask(3);
        }
        return "finished";
      } catch (ConcurrentModificationException e) {
        return "modified at " + turns;
      }
    }

    @Workflow
    public int iteratorSeesASet() {
      int sum = 0;
      for (int item : items) {
        sum += item * other.ask(4);
      }
      return sum;
    }

    @Workflow
    public int iteratorKeepsTheOldList() {
      int sum = 0;
      for (int item : items) {
        sum += item * other.ask(5);
      }
      items.addAll(List.of(4, 5));
      return sum;
    }

    @Workflow
    public int exceptionComesBackThrough() {
      try {
        return other.ask(6);
      } catch (Oops e) {
        return count;
      }
    }

    @Workflow
    public int self(Peer maybeThis) {
      int[] alias = cells;
      maybeThis.answer(1);
      maybeThis.count++;
      return alias[1] + count + (maybeThis == this ? 1000 : 0);
    }

    @Workflow
    public int beneathForEach() {
      int[] sum = {0};
      List.copyOf(items).forEach(item -> sum[0] += item * other.ask(0) + count);
      return sum[0];
    }

    @Workflow
    public int beneathAStream() {
      return items.stream().mapToInt(item -> item + other.bounce(2) + other.beneath(2)).sum();
    }

    int beneath(int left) {
      return left == 0
          ? count++
          : Stream.of(1, 2).map(n -> other.beneath(left - 1) + n).reduce(0, Integer::sum);
    }
  }

  @Workflow
  public static int pair() {
    Peer p = Entity.find(Peer.class, "p").orElseGet(() -> new Peer("p"));
    Peer q = Entity.find(Peer.class, "q").orElseGet(() -> new Peer("q"));
    p.other = q;
    q.other = p;
    return p.bounce(9);
  }
  // > Peer/p.staleRead
  // > Peer/p.aliasSeesTheChange
  // > Peer/p.aliasOutlivesTheField
  // > Peer/p.iteratorNotices
  // > Peer/p.iteratorSeesASet
  // > Peer/p.iteratorKeepsTheOldList
  // > Peer/p.exceptionComesBackThrough
  // > Peer/p.self ["p"]
  // > Peer/p.self ["q"]
  // > Peer/q.beneathForEach
  // > Peer/q.beneathAStream
}
