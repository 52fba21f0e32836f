// ! may be refused
public class Main extends Boxes {
  static class Rules extends Entity {
    final List<IntUnaryOperator> rules = new ArrayList<>();
    final int[] uses = new int[1];
    int base;

    Rules(String key) {
      super(key);
    }

    void accept(IntUnaryOperator rule) {
      rules.add(rule);
    }

    @Workflow
    public void addOwn(int step) {
      int[] alias = uses;
      rules.add(n -> n + step + base++ + alias[0]++);
    }

    @Workflow
    public int apply(int number) {
      for (IntUnaryOperator rule : rules) {
        number = rule.applyAsInt(number);
      }
      return number + uses[0];
    }
  }

  @Workflow
  public static void open() {
    new Rules("r");
  }

  // > shares
  @Workflow
  public static void given() {
    Box box = a();
    int step = b().tick();
    Entity.get(Rules.class, "r").accept(n -> n * step + box.tick());
  }
  // > shares Rules/r.addOwn [4]
  // > Rules/r.apply [1]
}
