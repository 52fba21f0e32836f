/**
 * What every random program shares. Each [[hole]] is filled in: its first word says whose code it
 * is, then comes the rule for a result, and then any parameters, as in @P:name. Fuel bounds the depth of the calls.
 */
public class Main {
  @Workflow
  public static void open() {
    for (int i = 0; i < 2; i++) {
      new Red(key(i), 0, i);
      new Blue(key(i), 0, i + 5);
    }
  }

  @Workflow
  public static int first(int fuel, int arg) {
    [[workflow #I]]
  }

  @Workflow
  public static Pair second(int fuel, int arg) {
    [[workflow new Pair(#I, #N)]]
  }

  @Workflow
  public static String third(int fuel, int arg) {
    [[workflow #S]]
  }

  static String key(int number) {
    return "k" + Math.floorMod(number, 5);
  }

  static Node node(int number) {
    String key = key(number >> 1 & 1);
    return number % 2 == 0 ? Entity.get(Red.class, key) : Entity.get(Blue.class, key);
  }

  static Node obtain(int fuel, int number) {
    return Entity.find(Red.class, key(number)).orElseGet(() -> new Red(key(number), fuel, number));
  }

  static void push(List<Integer> list, int number) {
    list.add(number);
    if (list.size() > 3) {
      list.remove(0);
    }
  }

  static String clip(String text) {
    return text.substring(Math.max(0, text.length() - 12));
  }

  static int run(IntSupplier body) {
    return body.getAsInt();
  }
}

record Pair(int number, Node node) {}

record Shown(Node node) {
  @Override
  public String toString() {
    return "shown" + node.read();
  }
}

class Oops extends RuntimeException {
  final int code;

  Oops(int code) {
    super("oops " + code);
    this.code = code;
  }
}

class Cell {
  int number;
  Cell next = this;

  Cell() {}

  Cell(int number, Cell next) {
    this.number = number;
    this.next = next;
  }
}

interface Part {
  int count(int fuel, int arg);

  default int share(int fuel, int arg) {
    if (fuel <= 0) return count(0, arg) + 1;
    [[stateless count(fuel - 1, #I)]]
  }
}

class Helper implements AutoCloseable {
  final List<Integer> list = new ArrayList<>(List.of(2));
  final int[] cells = new int[4];
  final Map<Integer, Integer> map = new TreeMap<>();
  final Cell cell = new Cell();
  final Node node;

  Helper(Node node, int amount) {
    this.node = node;
    cell.number = node.bump(amount);
  }

  int work(int fuel, int arg) {
    if (fuel <= 0) return cell.number + arg;
    [[helper #I]]
  }

  static int help(int fuel, int arg, List<Integer> list, int[] cells, Map<Integer, Integer> map, Cell cell) {
    if (fuel <= 0) return cell.number += arg;
    [[helper #I]]
  }

  @Override
  public void close() {
    if (node.bump(cell.number) % 9 == 0) {
      throw new Oops(cell.number);
    }
  }
}

abstract class Node extends Entity implements Part {
  int x;
  long y;
  String text = "";
  Node peer = this;
  int[] cells = new int[4];
  Cell cell = new Cell();
  List<Integer> list = new ArrayList<>(List.of(1, 2));
  final Map<Integer, Integer> map;
  final Deque<Integer> queue = new ArrayDeque<>();
  final Set<Node> friends = new LinkedHashSet<>();
  final BitSet bits = new BitSet();

  Node(String key, int start) {
    super(key);
    x = start;
    map = start % 2 == 0 ? new TreeMap<>() : new LinkedHashMap<>();
  }

  @Workflow
  public int read() {
    return x;
  }

  int bump(int amount) {
    return x = x * 3 + amount + 1;
  }

  int take(List<Integer> numbers, int[] more) {
    Main.push(list, numbers.get(0));
    return cells[1] += numbers.get(1) + more[0];
  }

  int apply(IntUnaryOperator operation) {
    return x += operation.applyAsInt(x);
  }

  @Workflow
  public int count(int fuel, int arg) {
    if (fuel <= 0) return x += arg + 1;
    [[entity #I]]
  }

  @Workflow
  public abstract void act(int fuel, int arg);

  long total(int fuel, long base, int arg) {
    if (fuel <= 0) return y += base + arg;
    [[entity base + #L]]
  }

  String describe(int fuel, String prefix, int arg) {
    if (fuel <= 0) return text = Main.clip(prefix + x);
    [[entity prefix + #S]]
  }

  @Workflow
  public List<Integer> sum(int fuel, int arg) {
    if (fuel <= 0) return List.copyOf(list);
    [[entity new ArrayList<>(#A)]]
  }

  Pair pair(int fuel, Pair given) {
    if (fuel <= 0) return given.number() % 2 == 0 ? given : new Pair(x, peer);
    final int arg = given.number();
    [[entity new Pair(#I, #B ? given.node() : #N)]]
  }

  Node find(int fuel, int arg) {
    if (fuel <= 0) return peer;
    [[entity #N]]
  }
}

class Red extends Node {
  Red(String key, int fuel, int arg) {
    super(key, arg);
    if (fuel <= 0) return;
    [[entity ]]
  }

  @Override
  @Workflow
  public void act(int fuel, int arg) {
    if (fuel <= 0 && x++ % 11 == 10) throw new Oops(x);
    if (fuel <= 0) return;
    [[entity ]]
  }
}

class Blue extends Node {
  Blue(String key, int fuel, int arg) {
    super(key, fuel <= 0 ? arg : Main.node(arg).bump(1));
    if (fuel <= 0) return;
    [[entity ]]
  }

  @Override
  @Workflow
  public int count(int fuel, int arg) {
    if (fuel <= 0) return cells[arg & 3]++;
    [[entity super.count(fuel - 1, #I)]]
  }

  @Override
  @Workflow
  public void act(int fuel, int arg) {
    if (fuel <= 0) Main.push(list, arg);
    if (fuel <= 0) return;
    [[entity ]]
  }
}

/**
 * Once its lambda has changed an ArrayList, removeIf or replaceAll will throw. What it does until
 * then depends on the list's spare capacity, which no state shows. So the lambda throws at once.
 */
final class Watched {
  final List<Integer> list;
  private final List<Integer> witness;

  Watched(List<Integer> list) {
    this.list = list;
    witness = list instanceof ArrayList ? list.subList(0, 0) : List.of();
  }

  <T> T ifUnchanged(T answer) {
    witness.size();
    return answer;
  }
}
