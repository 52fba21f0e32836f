import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;

/** Where the JDK itself uses ==, a copy must pass for its original. */
public class Main extends Boxes {
  record Ticket(int number) {}

  static final Pattern WORD = Pattern.compile("[a-z]+");

  static class Rules extends Entity {
    private final List<Object> all = new ArrayList<>();
    private Object latest;

    Rules(String key) {
      super(key);
    }

    @Workflow
    public void add(String text) {
      latest = Pattern.compile(text);
      all.add(latest);
    }

    @Workflow
    public boolean dropLatest() {
      boolean wasThere = all.remove(latest);
      latest = null;
      return wasThere;
    }
  }

  @Workflow
  public static String comparedAndSet() {
    AtomicReference<String> text = new AtomicReference<>("x");
    AtomicReference<Box> box = new AtomicReference<>();
    return "" + text.compareAndSet(a().echo("x"), "y") + text
        + box.compareAndSet(null, a()) + box.compareAndSet(null, b())
        + box.compareAndExchange(c().next(), b()) + box;
  }

  @Workflow
  public static String recordComparedAndSet() {
    Ticket ticket = new Ticket(1);
    AtomicReference<Ticket> held = new AtomicReference<>(ticket);
    return "" + held.compareAndSet(new Ticket(1), null) + held.compareAndSet(a().echo(ticket), null);
  }

  @Workflow
  public static String comparedWithItself() {
    Comparator<Box> byTicks = Comparator.comparing(Box::tick);
    Box box = a();
    return "" + Objects.compare(box, b().echo(box), byTicks) + Objects.compare(null, null, byTicks)
        + Objects.compare(box, b(), byTicks);
  }

  @Workflow
  public static String arraysCompared() {
    Comparator<Box> byTicks = Comparator.comparing(Box::tick);
    Box[] own = {a(), b()};
    Box[] other = {c().echo(own[0]), c()};
    return "" + Arrays.compare(own, other, byTicks) + Arrays.mismatch(own, other, byTicks)
        + Arrays.compare(new String[] {"a", null}, new String[] {"a", "b"})
        + Arrays.compare(new String[] {"a"}, new String[] {"a", "b", "c"})
        + Arrays.compare(own, null, byTicks) + Arrays.mismatch(own, own, byTicks);
  }

  @Workflow
  public static String patterns() {
    Pattern own = Pattern.compile("a");
    return "" + (a().echo(WORD) == WORD) + a().echo(own).equals(own)
        + new HashMap<>(Map.of(own, 1)).get(b().echo(own)) + own.equals(Pattern.compile("a"));
  }

  @Workflow
  public static void openRules() {
    Entity.find(Rules.class, "r").orElseGet(() -> new Rules("r"));
  }

  // > Rules/r.add ["a+"]
  // > Rules/r.dropLatest []
}
