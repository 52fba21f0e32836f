/**
 * Collections, arrays and plain objects pass between entities when nobody changes them afterwards.
 */
public class Main extends Boxes {
  static class Node {
    int number;
    Node next;

    Node(int number) {
      this.number = number;
    }
  }

  record Parcel(List<Integer> numbers, int[] cells, Map<String, Node> nodes) {}

  static class Depot extends Entity {
    final List<Integer> own = new ArrayList<>(List.of(1, 2));
    List<Integer> kept = List.of();
    Parcel parcel;

    Depot(String key) {
      super(key);
    }

    int sum(Collection<Integer> numbers) {
      int sum = 0;
      for (int number : numbers) {
        sum = sum * 3 + a().add(number);
      }
      return sum;
    }

    boolean same(Node first, Node second, List<Node> more) {
      return first == second && more.getFirst() == first && first.next.next == first;
    }

    void keep(List<Integer> numbers) {
      kept = numbers;
    }

    void keep(Parcel given) {
      parcel = given;
    }

    void keepACopy(List<Integer> numbers) {
      own.addAll(numbers);
      kept = new ArrayList<>(numbers);
      kept.add(0);
    }

    List<Integer> copy() {
      return new ArrayList<>(own);
    }

    int[] fresh() {
      int[] cells = new int[2];
      cells[0] = own.size();
      return cells;
    }

    int lendACopy(Depot other) {
      int sum =
          other.sum(List.copyOf(own))
              + other.sum(new ArrayList<>(own))
              + other.sum(own.stream().map(n -> n + 1).toList());
      own.add(sum % 10);
      return sum;
    }

    int ownArgumentsAreNotValues() {
      List<Integer> scratch = new ArrayList<>();
      fill(scratch);
      this.fill(own);
      scratch.add(1);
      return scratch.size() + own.size();
    }

    void fill(List<Integer> list) {
      list.add(a().tick());
    }

    String show() {
      return kept
          + " "
          + (parcel == null
              ? ""
              : parcel.numbers()
                  + Arrays.toString(parcel.cells())
                  + parcel.nodes().get("n").number);
    }
  }

  static Depot depot(String key) {
    return Entity.find(Depot.class, key).orElseGet(() -> new Depot(key));
  }

  @Workflow
  public static int readByBothSides() {
    List<Integer> numbers = new ArrayList<>(List.of(3, 4));
    numbers.add(b().tick());
    return depot("d").sum(numbers) + depot("e").sum(numbers) + numbers.size();
  }

  @Workflow
  public static int everyCollection() {
    List<Integer> base = List.of(3, 1, 2);
    int sum = 0;
    for (Collection<Integer> numbers :
        List.of(
            new LinkedList<>(base),
            new TreeSet<>(base),
            new LinkedHashSet<>(base),
            new ArrayDeque<>(base),
            Arrays.asList(1, 2),
            base.subList(1, 3),
            base.reversed(),
            Collections.unmodifiableList(new ArrayList<>(base)),
            new TreeMap<>(Map.of(1, 2, 3, 4)).keySet(),
            new TreeMap<>(Map.of(1, 2, 3, 4)).values(),
            Collections.singleton(4))) {
      sum += depot("d").sum(numbers);
    }
    return sum;
  }

  @Workflow
  public static boolean sharingInsideOneCallSurvives() {
    Node node = new Node(1);
    node.next = new Node(2);
    node.next.next = node;
    return depot("d").same(node, node, List.of(node));
  }

  @Workflow
  public static String keptByTwoEntities() {
    List<Integer> numbers = new ArrayList<>(List.of(a().tick()));
    depot("d").keep(numbers);
    depot("e").keep(numbers);
    depot("d").keep(new Parcel(numbers, new int[] {4}, Map.of("n", new Node(5))));
    return depot("d").show() + depot("e").show();
  }

  @Workflow
  public static String defensiveCopies() {
    depot("d").keepACopy(Arrays.asList(7, 8));
    return depot("d").show()
        + depot("d").lendACopy(depot("e"))
        + depot("d").ownArgumentsAreNotValues();
  }

  @Workflow
  public static String freshResultsAreRead() {
    return depot("d").copy() + " " + depot("d").fresh()[0] + depot("e").sum(depot("d").copy());
  }

  @Workflow
  public static String copiesOfResultsAreChanged() {
    List<Integer> mine = new ArrayList<>(depot("d").copy());
    mine.add(a().tick());
    int[] cells = depot("d").fresh().clone();
    cells[1]++;
    return mine + Arrays.toString(cells);
  }

  @Workflow
  public static String otherJdkValues() {
    BitSet bits = new BitSet();
    bits.set(70);
    return a().echo(bits)
        + ""
        + a().echo(Map.entry("k", b()))
        + a().echo(new EnumMap<>(Map.of(DayOfWeek.MONDAY, 1)))
        + a().echo(EnumSet.of(Month.MAY))
        + a().echo(new int[][] {{1}, {2, 3}})[1][1];
  }
}
