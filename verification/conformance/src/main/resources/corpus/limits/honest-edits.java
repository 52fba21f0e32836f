/** Work that takes the JDK linear or logarithmic time stays within the limits. */
public class Main extends Boxes {
  static LinkedList<Boolean> alternating(int size) {
    LinkedList<Boolean> list = new LinkedList<>();
    for (int i = 0; i < size; i++) {
      list.add(i % 2 == 0);
    }
    return list;
  }

  @Workflow
  public static int filteringALinkedList() {
    LinkedList<Boolean> list = alternating(a().pass(1_200_000));
    for (Iterator<Boolean> each = list.iterator(); each.hasNext(); ) {
      if (each.next()) {
        each.remove();
      }
    }
    return list.size();
  }

  @Workflow
  public static int editingTheMiddleOfALinkedList() {
    LinkedList<Boolean> list = alternating(a().pass(500_000));
    ListIterator<Boolean> place = list.reversed().listIterator(250_000);
    for (int i = 0; i < 200_000; i++) {
      place.add(false);
      place.previous();
      place.remove();
    }
    return list.size();
  }

  // > exceeds
  @Workflow
  public static int aNewIteratorForEveryEdit() {
    LinkedList<Boolean> list = alternating(a().pass(500_000));
    for (int i = 0; i < 250_000; i++) {
      list.listIterator(250_000).add(false);
    }
    return list.size();
  }

  @Workflow
  public static int stringsWithOneHash() {
    Set<String> set = new HashSet<>();
    for (int i = a().pass(0); i < 30_000; i++) {
      set.add(Integer.toBinaryString(i | 1 << 15).replace("0", "Aa").replace("1", "BB"));
    }
    return a().pass(set.size());
  }

  record Job(int priority, String name) implements Comparable<Job> {
    @Override
    public int compareTo(Job other) {
      return priority - other.priority;
    }
  }

  /** The JDK compares only neighbours in a sorted stream, and nothing in one of a sorted set. */
  @Workflow
  public static List<Long> distinctWithoutATable() {
    List<Job> jobs = List.of(new Job(a().pass(1), "a"), new Job(1, "b"), new Job(1, "a"));
    Set<String> twice = new TreeSet<>((one, other) -> 1);
    twice.addAll(List.of("a", "b", "a"));
    return List.of(
        jobs.stream().distinct().count(),
        jobs.stream().sorted().filter(job -> true).distinct().count(),
        jobs.stream().sorted().map(job -> job).distinct().count(),
        twice.stream().distinct().count());
  }
}
