/** What Java leaves open may differ from a plain run, but not between placements or replays. */
public class Main extends Boxes {
  enum Kind {
    A,
    B,
    C,
    D,
    E
  }

  record Tagged(Kind kind, int number) {}

  static class Bag extends Entity {
    final Map<Integer, Integer> numbers = new HashMap<>();
    final Set<Kind> kinds = new HashSet<>();
    final Set<Tagged> tagged = new HashSet<>();
    final Set<String> fixed = Set.of("p", "q", "r", "s", "t");
    final Map<Kind, Integer> table = Map.of(Kind.E, 1, Kind.A, 2, Kind.C, 3);
    String text = "literal";
    Integer big = 1000;

    Bag(String key) {
      super(key);
    }

    @Workflow
    public void fill(int count, boolean fails) {
      for (int i = count; i > 0; i--) {
        numbers.put(i * 15 + 2, i);
        kinds.add(Kind.values()[i % 5]);
        tagged.add(new Tagged(Kind.values()[i % 5], i % 2));
      }
      numbers.keySet().removeIf(n -> n > 50);
      a().failIf(fails);
    }

    @Workflow
    public String order() {
      return numbers
          + ""
          + kinds
          + tagged
          + fixed
          + table
          + a().echo(Set.copyOf(kinds))
          + a().echo(new HashMap<>(numbers))
          + Kind.A.hashCode()
          + new Tagged(Kind.B, 1).hashCode()
          + kinds.stream().collect(Collectors.groupingBy(kind -> kind));
    }

    @Workflow
    public String sameness() {
      String built = new StringBuilder("lit").append("eral").toString();
      Integer boxed = 1000;
      return new java.util.concurrent.atomic.AtomicReference<>(text).compareAndSet(built, "")
          + " "
          + (a().echo(boxed) == boxed)
          + (a().echo(big) == big);
    }

    @Workflow
    public String messages() {
      try {
        return "" + a().<Box>echo(null).tick();
      } catch (NullPointerException e) {
        return e.getMessage() + Math.exp(0.1) + Math.pow(1.1, 7.3);
      }
    }
  }

  @Workflow
  public static void open() {
    new Bag("b");
  }
  // > Bag/b.fill [2, false]
  // > open Bag/b.order
  // > aborts Bag/b.fill [100, true]
  // > open Bag/b.order
  // > Bag/b.fill [100, false]
  // > open Bag/b.order
  // > open Bag/b.sameness
  // > open Bag/b.messages
}
