/** The entity that every case shares. Its answers depend on the order of the calls so far. */
public class Box extends Entity {
  int value;
  long wide;
  String label = "";
  Box next;
  private final List<String> log = new ArrayList<>();

  Box(String key, int value) {
    super(key);
    this.value = value;
  }

  /** Makes a ring of three. */
  @Workflow
  public static void open() {
    Box a = new Box("a", 1);
    Box b = new Box("b", 20);
    Box c = new Box("c", 300);
    a.link(b);
    b.link(c);
    c.link(a);
  }

  void link(Box next) {
    this.next = next;
  }

  Box next() {
    return next;
  }

  int get() {
    return value;
  }

  int tick() {
    return ++value;
  }

  int add(int amount) {
    return value += amount;
  }

  long tickWide() {
    return wide = wide * 3 + (1L << 33) + ++value;
  }

  double half() {
    return ++value / 2.0;
  }

  boolean odd() {
    return ++value % 2 != 0;
  }

  String name() {
    return key() + ++value;
  }

  String note(String line) {
    log.add(line);
    return line;
  }

  int pass(int number) {
    log.add("pass " + number);
    return number;
  }

  <T> T echo(T thing) {
    value++;
    return thing;
  }

  int fail(String reason) {
    log.add("fail " + reason);
    throw new Oops(reason);
  }

  int failIf(boolean condition) {
    return condition ? fail("asked") : tick();
  }

  @Workflow
  public List<String> log() {
    return List.copyOf(log);
  }
}

class Oops extends RuntimeException {
  Oops(String reason) {
    super(reason);
  }
}

/** A case's Main extends this, to have the three boxes at hand. */
class Boxes {
  static Box a() {
    return Entity.get(Box.class, "a");
  }

  static Box b() {
    return Entity.get(Box.class, "b");
  }

  static Box c() {
    return Entity.get(Box.class, "c");
  }

  static List<Box> all() {
    return List.of(a(), b(), c());
  }
}
