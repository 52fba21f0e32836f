/** Plain classes of every kind stand between a workflow and its calls. */
public class Main extends Boxes {
  static class Basket {
    private final List<Integer> prices = new ArrayList<>();
    private int total = a().tick();

    {
      prices.add(b().tick());
    }

    Basket add(Box box) {
      int price = box.tick();
      prices.add(price);
      total += box.next().add(price);
      return this;
    }
  }

  static final class Ring implements Iterable<Integer> {
    final Box start;

    Ring(Box start) {
      this.start = start;
    }

    public Iterator<Integer> iterator() {
      return new Iterator<>() {
        Box at = start.next();

        public boolean hasNext() {
          return at != start && at.get() != 0;
        }

        public Integer next() {
          int seen = at.tick();
          at = at.next();
          return seen;
        }
      };
    }
  }

  abstract static class Template {
    final int first;

    Template() {
      first = hook();
    }

    abstract int hook();

    int run() {
      return first + hook();
    }
  }

  interface Greeter {
    Box box();

    default String greet() {
      return prefix() + box().name();
    }

    private String prefix() {
      return box().name();
    }

    static Greeter of(Box box) {
      box.tick();
      return () -> box;
    }
  }

  static class Outer extends Entity {
    int total;
    final List<Line> lines = new ArrayList<>();

    class Line {
      int amount = total;

      int charge(Box box) {
        amount += box.tick();
        total += amount;
        return box.add(total) + secret();
      }
    }

    Outer(String key) {
      super(key);
    }

    private int secret() {
      return total++;
    }

    @Workflow
    public int inner() {
      lines.add(new Line());
      int sum = 0;
      for (Line line : lines) {
        sum += line.charge(a());
      }
      return sum;
    }

    @Workflow
    public int anonymous(int step) {
      var counter =
          new Object() {
            int turns;

            void turn() {
              turns += b().add(step);
              total += turns;
            }
          };
      counter.turn();
      counter.turn();
      return counter.turns + total;
    }
  }

  @Workflow
  public static String fluent() {
    Basket basket = new Basket().add(a()).add(b());
    return basket.add(c()).prices + " " + basket.total;
  }

  @Workflow
  public static int ownIterable() {
    int sum = 0;
    for (int seen : new Ring(a())) {
      sum = sum * 3 + seen + c().tick();
    }
    List<Integer> rest = new ArrayList<>();
    new Ring(b()).forEach(rest::add);
    return sum + rest.hashCode();
  }

  @Workflow
  public static int constructorCallsAnOverride() {
    Box box = b();
    return new Template() {
      @Override
      int hook() {
        return box.tick();
      }
    }.run();
  }

  @Workflow
  public static int localClass() {
    int offset = a().tick();
    class Adder {
      final int base = b().add(offset);

      int plus(Box box) {
        return base + offset + box.tick();
      }
    }
    return new Adder().plus(c()) + new Adder().plus(a());
  }

  @Workflow
  public static String interfaceMethods() {
    return Greeter.of(a()).greet();
  }

  @Workflow
  public static void open() {
    new Outer("o");
  }
  // > Outer/o.inner
  // > Outer/o.inner
  // > Outer/o.anonymous [3]
}
