/** An entry of a static map can be passed and stored, whatever was done with it before. */
public class Main extends Boxes {
  enum Tier {
    GOLD
  }

  static final List<Map<?, Integer>> RATES =
      List.of(
          new TreeMap<>(Map.of("gold", 20)),
          new HashMap<>(Map.of("gold", 30)),
          new EnumMap<>(Map.of(Tier.GOLD, 40)));

  static class Account extends Entity {
    Map.Entry<?, Integer> rate;

    Account(String key) {
      super(key);
    }

    @Workflow
    public int upgrade(int which) {
      rate = rate(which);
      return rate.getValue();
    }

    @Workflow
    public boolean has(int which) {
      return rate.equals(rate(which)) && rate.getClass() == rate(which).getClass();
    }

    @Workflow
    public void change() {
      rate.setValue(0);
    }
  }

  static Map.Entry<?, Integer> rate(int which) {
    return RATES.get(which).entrySet().iterator().next();
  }

  @Workflow
  public static void open() {
    new Account("x");
  }

  @Workflow
  public static int quote(int which) {
    return a().echo(rate(which)).getValue();
  }

  // > Account/x.upgrade [0]
  // > Main.quote [0]
  // > Account/x.has [0]
  // > Account/x.upgrade [2]
  // > Main.quote [1]
  // > Account/x.upgrade [1]
  // > Account/x.has [1]
  // > forbidden Account/x.change
}
