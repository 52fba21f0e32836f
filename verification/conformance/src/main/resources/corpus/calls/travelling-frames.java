/** A frame that leaves its entity must not miss, or lose, anything of that entity's. */
public class Main extends Boxes {
  record Fixed(List<Integer> numbers, Optional<String> note) {}

  record Holding(int[] cells) {}

  static final class Sealed {
    final int number;

    Sealed(int number) {
      this.number = number;
    }
  }

  static class Home extends Entity {
    int count;
    final int[] cells = new int[1];
    Fixed fixed = new Fixed(List.of(1), Optional.empty());
    final Holding holding = new Holding(cells);
    Object any = cells;
    final Sealed sealed = new Sealed(1);
    final List<Integer> own = new ArrayList<>();
    final List<Integer> view = Collections.unmodifiableList(own);

    Home(String key) {
      super(key);
    }

    void poke() {
      count++;
      cells[0]++;
      own.add(count);
      fixed = new Fixed(List.of(count), Optional.of("poked"));
    }

    int viaHelper() {
      return count;
    }

    @Workflow
    public int stateOnlyInAHandler() {
      try {
        return a().failIf(count % 2 == 0);
      } catch (Oops e) {
        return ++count;
      }
    }

    @Workflow
    public int stateOnlyInFinally() {
      try {
        return a().tick();
      } finally {
        count++;
      }
    }

    @Workflow
    public int stateThroughAHelper() {
      return a().tick() + viaHelper() + hidden(this);
    }

    static int hidden(Home home) {
      return home.count++;
    }

    @Workflow
    public int stateThroughALambda() {
      IntSupplier later = () -> ++count;
      a().tick();
      return later.getAsInt();
    }

    @Workflow
    public int arrayBehindObject(Poker poker) {
      Object held = any;
      poker.poke(this);
      return ((int[]) held)[0];
    }

    @Workflow
    public int arrayInsideARecord(Poker poker) {
      Holding held = holding;
      poker.poke(this);
      return held.cells()[0];
    }

    @Workflow
    public int readOnlyView(Poker poker) {
      List<Integer> held = view;
      poker.poke(this);
      return held.size();
    }

    @Workflow
    public String oldValueAndNew(Poker poker) {
      Fixed held = fixed;
      poker.poke(this);
      return held + " " + fixed;
    }

    @Workflow
    public String sameObjectAfterwards() {
      Sealed held = sealed;
      List<Integer> numbers = fixed.numbers();
      a().tick();
      return (held == sealed) + " " + (numbers == fixed.numbers());
    }

    @Workflow
    public int keepsAnAnswerThenChangesIt() {
      List<Integer> made = new ArrayList<>();
      any = made;
      made.add(a().tick());
      made.add(b().tick());
      int size = ((List<?>) any).size();
      any = cells;
      return size;
    }

    @Workflow
    public List<Integer> tailCallAfterAWrite(Poker poker) {
      count += 5;
      return poker.read(this);
    }

    List<Integer> snapshot() {
      return List.of(count, cells[0]);
    }
  }

  static class Poker extends Entity {
    Poker(String key) {
      super(key);
    }

    void poke(Home home) {
      home.poke();
    }

    List<Integer> read(Home home) {
      return home.snapshot();
    }
  }

  @Workflow
  public static void open() {
    new Home("h");
    new Poker("p");
  }

  // > Home/h.stateOnlyInAHandler
  // > Home/h.stateOnlyInAHandler
  // > Home/h.stateOnlyInFinally
  // > Home/h.stateThroughAHelper
  // > Home/h.stateThroughALambda
  // > Home/h.arrayBehindObject ["p"]
  // > Home/h.arrayInsideARecord ["p"]
  // > Home/h.readOnlyView ["p"]
  // > Home/h.oldValueAndNew ["p"]
  // > Home/h.sameObjectAfterwards
  // > Home/h.keepsAnAnswerThenChangesIt
  // > Home/h.tailCallAfterAWrite ["p"]
  @Workflow
  public static String equalValuesInTwoFrames() {
    Fixed fixed = new Fixed(List.of(a().tick()), Optional.empty());
    return outer(fixed) == fixed ? "same" : "copied";
  }

  static Fixed outer(Fixed fixed) {
    b().tick();
    c().tick();
    return fixed;
  }

  @Workflow
  public static int largeValueInALoop() {
    List<Integer> large = IntStream.range(0, 2000).boxed().toList();
    String text = "x".repeat(5000);
    int sum = 0;
    for (int i = 0; i < 4; i++) {
      sum += a().add(large.get(i)) + b().add(text.length());
    }
    return sum;
  }
}
