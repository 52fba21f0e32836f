/** The JDK calls toString, equals and hashCode, and they call entities. */
public class Main extends Boxes {
  static final class Live {
    final Box box;

    Live(Box box) {
      this.box = box;
    }

    @Override
    public String toString() {
      return box.name();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Live that && box.get() % 2 == that.box.get() % 2;
    }

    @Override
    public int hashCode() {
      return box.get() % 2;
    }
  }

  record Wrapper(Live live, int number) {}

  record Text(Box box) implements CharSequence {
    public int length() {
      return box.pass(2);
    }

    public char charAt(int index) {
      return (char) ('a' + box.pass(index));
    }

    public CharSequence subSequence(int from, int to) {
      return toString().substring(from, to);
    }

    @Override
    public String toString() {
      return box.note("ab");
    }
  }

  static final class Window extends AbstractList<Integer> {
    @Override
    public Integer get(int index) {
      return all().get(index).get();
    }

    @Override
    public int size() {
      return 3;
    }
  }

  static List<Live> lives() {
    return List.of(new Live(a()), new Live(b()), new Live(c()));
  }

  @Workflow
  public static String toStrings() {
    return lives().toString()
        + String.valueOf(lives().get(0))
        + String.format("%s|%5s", lives().get(1), lives().get(2))
        + Optional.of(lives().get(0))
        + Arrays.toString(lives().toArray())
        + Map.of(1, lives().get(1))
        + new ArrayList<>(lives());
  }

  @Workflow
  public static String equalities() {
    Live probe = new Live(b());
    return lives().indexOf(probe)
        + " "
        + new ArrayList<>(lives()).lastIndexOf(probe)
        + new ArrayList<>(lives()).remove(probe)
        + lives().equals(lives().reversed())
        + Objects.equals(probe, lives().get(2))
        + Collections.frequency(lives(), probe);
  }

  @Workflow
  public static String hashes() {
    Map<Live, Integer> counts = new HashMap<>();
    for (Live live : lives()) {
      counts.merge(live, 1, Integer::sum);
    }
    return counts.size()
        + " "
        + counts.get(new Live(b()))
        + new HashSet<>(lives()).size()
        + lives().hashCode()
        + Objects.hash(lives().get(0), 1)
        + lives().stream().distinct().count();
  }

  @Workflow
  public static String generatedByARecord() {
    Wrapper first = new Wrapper(new Live(a()), 1);
    Wrapper second = new Wrapper(new Live(b()), 1);
    return first.equals(second) + " " + (first.hashCode() == second.hashCode()) + first;
  }

  @Workflow
  public static String throughObject() {
    String out = "";
    for (Object thing : List.of(new Live(a()), a(), 5, lives())) {
      out += thing.toString() + thing.equals(new Live(c()));
    }
    return out;
  }

  @Workflow
  public static String ownCharSequence() {
    return new StringBuilder()
        .append(new Text(a()))
        .append(String.join("-", new Text(b()), new Text(c())))
        .append("cab".contains(new Text(a())))
        .toString();
  }

  @Workflow
  public static String ownList() {
    Window window = new Window();
    int sum = 0;
    for (int seen : window) {
      sum += a().add(seen % 3);
    }
    return window
        + " "
        + sum
        + new ArrayList<>(window)
        + window.contains(b().get())
        + window.stream().mapToInt(n -> n).max();
  }
}
