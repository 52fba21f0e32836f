/** Entities declared in the less usual ways. */
public class Main extends Boxes {
  interface Counter {
    int step();

    @Workflow
    default int twice() {
      return step() + a().tick() + step();
    }
  }

  sealed interface Payer permits Card, Cash, Voucher {
    int pay(int amount);
  }

  static final class Card extends Entity implements Payer, Counter {
    int spent;

    Card(String key) {
      super(key);
    }

    public int pay(int amount) {
      return spent += amount;
    }

    public int step() {
      return ++spent;
    }
  }

  static final class Cash extends Entity implements Payer {
    private Cash(String key, int... coins) {
      super(key);
    }

    static Cash of(String key) {
      return new Cash(key, 1, 2);
    }

    public int pay(int amount) {
      return a().add(amount);
    }
  }

  enum Voucher implements Payer {
    FREE;

    public int pay(int amount) {
      return b().tick();
    }
  }

  static class Generic<K, V extends Number> extends Entity {
    final Map<K, V> table = new HashMap<>();

    Generic(String key) {
      super(key);
    }

    V put(K key, V value) {
      return table.put(key, value);
    }
  }

  static class Empty extends Entity {
    Empty(String key) {
      super(key);
    }
  }

  static class Overloads extends Entity {
    Overloads(String key) {
      super(key);
    }

    Overloads(String key, long ignored) throws Exception {
      this(key);
      if (ignored < 0) {
        throw new Exception("checked");
      }
    }

    String of(int n) {
      return "int";
    }

    String of(long n) {
      return "long";
    }

    String of(Object n) {
      return "object";
    }

    String of(Box n) {
      return "box";
    }

    String of(int... n) {
      return "many";
    }

    String get() {
      return "get";
    }

    String find() {
      return "find";
    }

    String resume() {
      return "resume";
    }

    int type;
    int mark;
    int key;
    int depth;
  }

  @Workflow
  public static String sealedAndMixed() {
    String out = "";
    for (Payer payer : List.of(new Card("c"), Cash.of("c"), Voucher.FREE)) {
      out +=
          payer.pay(3)
              + switch (c().echo(payer)) {
                case Card card -> "card" + card.spent;
                case Cash _ -> "cash";
                case Voucher.FREE -> "free";
              };
    }
    return out;
  }

  // > Card/c.twice
  @Workflow
  public static String generic() {
    Generic<Box, Long> table = new Generic<>(Request.id());
    return table.put(a(), 1L) + " " + (table.put(c().next(), 2L) + 1) + new Empty(Request.id());
  }

  @Workflow
  public static String overloadsAndCommonNames() {
    Overloads all = new Overloads(Request.id());
    all.type++;
    all.mark += 2;
    all.key = 3;
    all.depth--;
    return all.of(1)
        + all.of(1L)
        + all.of("s")
        + all.of(a())
        + all.of(1, 2)
        + all.get()
        + all.find()
        + all.resume()
        + all.type
        + all.mark
        + all.key
        + all.key();
  }

  @Workflow
  public static String checkedFromAConstructor() {
    try {
      return "" + new Overloads(Request.id(), -1);
    } catch (Exception e) {
      return e.getMessage() + Entity.find(Overloads.class, Request.id());
    }
  }

  @Workflow
  public static String namesOfClasses() {
    Object any = a().echo(new Empty(Request.id()));
    return any.getClass().getName()
        + any.getClass().getSimpleName()
        + Empty.class.isInstance(any)
        + Entity.class.cast(any).key()
        + (any instanceof Entity);
  }
}
