/** The JDK's deques and enum sets put up with changes that its lists refuse. */
public class Main extends Boxes {
  static class Rota extends Entity {
    private final Deque<Integer> turns = new ArrayDeque<>();

    Rota(String key) {
      super(key);
      turns.addAll(List.of(1, 2, 3));
    }

    String rotate() {
      String seen = "";
      for (int turn : turns) {
        seen += a().pass(turn);
        turns.addLast(turns.pollFirst() * 2);
      }
      return seen + turns;
    }
  }

  @Workflow
  public static String rotated() {
    return Entity.find(Rota.class, "r").orElseGet(() -> new Rota("r")).rotate();
  }

  static String during(boolean backwards, BiConsumer<Deque<Integer>, Integer> change) {
    Deque<Integer> deque = new ArrayDeque<>();
    deque.addAll(List.of(1, 2, 3, 4, 5));
    String seen = "";
    try {
      for (var each = backwards ? deque.descendingIterator() : deque.iterator(); each.hasNext(); ) {
        int next = each.next();
        seen += next;
        change.accept(deque, next);
      }
    } catch (ConcurrentModificationException e) {
      seen += "!";
    }
    return seen + deque;
  }

  @Workflow
  public static List<String> deques() {
    return Stream.of(false, true)
        .map(back -> during(back, (deque, _) -> deque.pollFirst())
            + during(back, (deque, _) -> deque.pollLast())
            + during(back, Deque::remove)
            + during(back, Deque::addFirst)
            + during(back, Deque::addLast)
            + during(back, (deque, _) -> deque.remove(4)))
        .toList();
  }

  @Workflow
  public static String enumSets() {
    Set<DayOfWeek> days = EnumSet.of(DayOfWeek.MONDAY, DayOfWeek.FRIDAY);
    for (DayOfWeek day : days) {
      days.add(day.plus(a().pass(1)));
    }
    String seen = "";
    for (DayOfWeek day : days) {
      seen += day;
      days.remove(DayOfWeek.SATURDAY);
    }
    return seen + days;
  }
}
