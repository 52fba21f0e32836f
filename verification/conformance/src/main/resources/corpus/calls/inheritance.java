public class Main extends Boxes {
  interface Priced {
    int price();

    default int doubled() {
      return price() + price() + a().tick();
    }
  }

  interface Taxed extends Priced {
    @Override
    default int doubled() {
      return Priced.super.doubled() + b().tick();
    }
  }

  record Fixed(int price) implements Priced {}

  abstract static class Account extends Entity implements Priced {
    protected int balance;
    String shadowed = "account";

    Account(String key) {
      super(key);
    }

    abstract int fee();

    @Workflow
    public int charge(int amount) {
      balance -= amount + fee();
      return balance;
    }

    @Workflow
    public Account self() {
      return this;
    }

    public int price() {
      return ++balance;
    }

    private String who() {
      return "account";
    }

    String ask(Account other) {
      return other.who() + other.shadowed;
    }
  }

  static class Basic extends Account {
    Basic(String key) {
      super(key);
    }

    @Override
    int fee() {
      return a().tick();
    }
  }

  static class Gold extends Basic implements Taxed {
    String shadowed = "gold";

    Gold(String key) {
      super(key);
    }

    @Override
    int fee() {
      return super.fee() * b().tick();
    }

    @Override
    @Workflow
    public int charge(int amount) {
      c().tick();
      return super.charge(amount / 2) + super.charge(1);
    }

    String who() {
      return "gold" + super.shadowed + shadowed;
    }
  }

  static final class Free extends Account {
    Free(String key) {
      super(key);
    }

    @Override
    int fee() {
      return 0;
    }
  }

  static List<Account> accounts() {
    return List.of(
        Entity.get(Basic.class, "k"), Entity.get(Gold.class, "k"), Entity.get(Free.class, "k"));
  }

  @Workflow
  public static List<Account> sameKeyInThreeClasses() {
    return List.of(new Basic("k"), new Gold("k"), new Free("k"));
  }

  @Workflow
  public static List<Integer> throughAnAbstractClass() {
    List<Integer> out = new ArrayList<>();
    for (Account account : accounts()) {
      out.add(account.charge(10));
    }
    return out;
  }

  @Workflow
  public static int entitiesAndPlainObjectsAtOneSite() {
    List<Priced> things = new ArrayList<>(accounts());
    things.add(new Fixed(4));
    things.add(() -> c().tick());
    int sum = 0;
    for (Priced thing : things) {
      sum = sum * 3 + thing.price() + thing.doubled();
    }
    return sum;
  }

  @Workflow
  public static String shadowingAndPrivates() {
    Gold gold = Entity.get(Gold.class, "k");
    gold.shadowed += "!";
    ((Account) gold).shadowed += "?";
    return gold.who() + accounts().get(0).ask(gold);
  }

  @Workflow
  public static String instanceOfAndCasts() {
    String out = "";
    for (Account account : accounts()) {
      Object any = a().echo(account);
      out +=
          (any instanceof Basic)
              + ""
              + (any instanceof Taxed)
              + (any.getClass() == Basic.class)
              + any.getClass().getSimpleName();
      try {
        out += ((Gold) any).who();
      } catch (ClassCastException e) {
        out += "-";
      }
    }
    return out;
  }

  @Workflow
  public static String lookupIsByExactClass() {
    new Gold("only" + Request.id());
    return Entity.find(Basic.class, "only" + Request.id()).isPresent()
        + " "
        + Entity.find(Account.class, "k").isPresent();
  }

  @Workflow
  public static int given(Account account, Priced priced) {
    return account.charge(1) + priced.doubled();
  }
  // > Gold/k.charge [8]
  // > Basic/k.charge [8]
  // > Free/k.self
  // > Main.given ["Gold/k", "Free/k"]
  // > aborts Main.given ["Gold/k", "Free/none"]
}
