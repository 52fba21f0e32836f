package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An owner encodes an entity between requests, and a replay does so at other moments. So an object
 * must behave alike whether it was just migrated, has been cached, or was encoded again. This
 * deploys each form of a stored class over each other, runs random requests with and without
 * encodings between them, and compares the replies, the usage and the stored bytes.
 */
class EncodingBetweenRequestsTest {
  private static final int SEEDS = Integer.getInteger("baton.seeds", 30);
  private static final int REQUESTS = 25;
  private static final int OPERATIONS = 20;
  private static final String SOURCE =
      """
      public class Main {
        static final Line FREE = new Line("free", 0, null);
        @Workflow public static void open() {
          Cart a = new Cart("0"), b = new Cart("1");
          b.terms = b.signed = a.terms;
          b.kept = a.lines.get(0);
        }
        @Workflow public static String run(int operation, int key, int n) {
          Cart cart = Entity.get(Cart.class, "" + key), other = Entity.get(Cart.class, "" + (1 - key));
          return "" + switch (operation) {
            case 0, 1 -> cart.visits++;
            case 2 -> cart.add(new Line("new", n, null));
            case 3 -> cart.remove(cart.line(n));
            case 4 -> other.add(cart.take(n));
            case 5 -> other.keep(cart.line(n));
            case 6 -> Optional.of(cart.line(n)).map(line -> line.change(null));
            case 7 -> cart.change(n, false);
            case 8 -> cart.change(n, true);
            case 9 -> cart.line(n).is(cart.line(n));
            case 10 -> cart.line(n).is(other.kept);
            case 11 -> cart.kept.is(FREE);
            case 12 -> cart.count(cart.anyKey());
            case 13 -> cart.countOwn(n);
            case 14 -> cart.terms.line.is(other.terms.line);
            case 15 -> cart.boxed.get().line().is(cart.boxed.get().line());
            case 16 -> cart.copy(other.lines);
            case 17 -> cart.sign(other.terms);
            case 18 -> cart.signed.line.is(cart.terms.line);
            default -> cart.show();
          };
        }
      }
      record Box(Line line) {}
      class Terms { final Line line = new Line("terms", 9, null); }
      class Cart extends Entity {
        int visits;
        final List<Line> lines = new ArrayList<>();
        final Map<Line, Integer> counts = new HashMap<>();
        final Optional<Box> boxed = Optional.of(new Box(new Line("boxed", 7, null)));
        Terms terms = new Terms();
        Terms signed = terms;
        Line kept = Main.FREE;
        Cart(String key) {
          super(key);
          for (int i = 0; i < 4; i++) {
            lines.add(new Line("item" + key, i, i == 3 ? new ArrayList<>(List.of(i)) : null));
            counts.put(new Line("counted", i, null), i);
          }
          lines.add(lines.get(1));
        }
        Line line(int n) { return lines.get(n % lines.size()); }
        Line take(int n) { return lines.remove(n % lines.size()); }
        Line anyKey() { return counts.keySet().iterator().next(); }
        boolean add(Line line) { return lines.add(line); }
        boolean remove(Line line) { return lines.remove(line); }
        boolean copy(List<Line> more) { return lines.addAll(more); }
        boolean sign(Terms others) { signed = others; return true; }
        long keep(Line line) { kept = line; return line.cents(); }
        long change(int n, boolean unstorable) { return line(n).change(List.of(unstorable ? lines.iterator() : "note")); }
        Integer count(Line line) { return counts.get(line); }
        int countOwn(int n) { return counts.merge(line(n), 1, Integer::sum); }
        String show() { return lines.stream().map(Line::cents).toList() + " " + counts.values(); }
      }
      """;
  private static final String RECORD =
      "record Line(String item, int cents, List<?> note) { long change(List<?> to) { return cents; }";
  private static final String CLASS =
      """
      class Line {
        final String item; int cents; List<?> note;
        Line(String item, int cents, List<?> note) { this.item = item; this.cents = cents; this.note = note; }
        int cents() { return cents; }
        long change(List<?> to) { note = to; return ++cents; }
      """;
  private static final String BY_VALUE = "boolean is(Line other) { return equals(other); }";
  private static final String BY_IDENTITY = "boolean is(Line other) { return this == other; }";
  private static final String EQUALS =
      """
      public boolean equals(Object o) { return o instanceof Line l && item.equals(l.item) && cents == l.cents; }
      public int hashCode() { return item.hashCode(); }
      """;

  enum Form {
    VALUE_RECORD(RECORD + BY_VALUE),
    COMPARED_RECORD(RECORD + BY_IDENTITY),
    RECORD_WITH_EQUALS(RECORD + BY_IDENTITY + EQUALS),
    PLAIN_CLASS(CLASS + BY_VALUE),
    CLASS_WITH_EQUALS(CLASS + BY_IDENTITY + EQUALS),
    CLASS_WITH_MORE_FIELDS(
        CLASS.replace("note = to;", "notes.add(to);")
            + BY_IDENTITY
            + "final List<Object> notes = new ArrayList<>();");

    private final String line;

    Form(String line) {
      this.line = line;
    }
  }

  private static final Map<Form, byte[]> JARS = new EnumMap<>(Form.class);

  private static byte[] jarOf(Form form) {
    return JARS.computeIfAbsent(form, _ -> OneWorker.jarOf(SOURCE + form.line + "}"));
  }

  static Stream<Arguments> deploys() {
    return Stream.of(Form.values())
        .flatMap(from -> Stream.of(Form.values()).map(to -> Arguments.of(from, to)));
  }

  @ParameterizedTest
  @MethodSource("deploys")
  void anEncodingChangesNothing(Form from, Form to) {
    Deploys deploys = new Deploys(jarOf(from));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    List<String> losses = new ArrayList<>(List.of("Line.notes", "Line.equals", "Box.equals"));
    if (!deploys.deploy(() -> jarOf(to), losses.toArray(String[]::new)).isEmpty()) {
      losses.add("Line.objectIdentity");
      assertThat(deploys.deploy(() -> jarOf(to), losses.toArray(String[]::new))).isEmpty();
    }

    for (int seed = 0; seed < SEEDS; seed++) {
      List<String> cached = history(deploys.newWorker(), seed, () -> false);

      assertThat(history(deploys.newWorker(), seed, () -> true))
          .as("seed %d, always encoded", seed)
          .containsExactlyElementsOf(cached);
      assertThat(history(deploys.newWorker(), seed, new Random(seed)::nextBoolean))
          .as("seed %d, sometimes encoded", seed)
          .containsExactlyElementsOf(cached);
    }
  }

  private static List<String> history(OneWorker worker, int seed, BooleanSupplier encodes) {
    Random random = new Random(seed);
    List<String> history = new ArrayList<>();
    for (int i = 0; i < REQUESTS; i++) {
      String arguments =
          List.of(random.nextInt(OPERATIONS), random.nextInt(2), random.nextInt(8)).toString();
      worker.requestId = "request " + i;
      history.add(
          i + " " + arguments + " " + worker.run("run", arguments) + " " + worker.charges());
      if (encodes.getAsBoolean()) {
        worker.store();
      }
    }
    worker.store().forEach((name, state) -> history.add(name + HexFormat.of().formatHex(state)));
    return history;
  }
}
