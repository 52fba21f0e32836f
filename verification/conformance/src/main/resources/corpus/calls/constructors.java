public class Main extends Boxes {
  static class Parent extends Entity {
    final int first = a().tick();
    int seen;

    Parent(String key, int given) {
      super(key);
      seen = given + describe();
    }

    int describe() {
      return b().tick();
    }
  }

  static class Child extends Parent {
    int own = c().tick();
    final List<Integer> trail = new ArrayList<>();

    {
      trail.add(a().tick());
    }

    Child(String key) {
      this(key, a().tick());
      trail.add(b().tick());
    }

    Child(String key, int given) {
      super(key, given + c().tick());
      trail.add(own);
    }

    @Override
    int describe() {
      return own * 1000 + super.describe();
    }
  }

  static class Registry extends Entity {
    final List<String> seen = new ArrayList<>();

    Registry(String key) {
      super(key);
    }

    void enrol(Member member) {
      seen.add(
          member.stage
              + " "
              + member.advance()
              + Entity.find(Member.class, member.key()).isPresent());
    }
  }

  static class Member extends Entity {
    int stage;
    final String late;

    Member(String key, Registry registry, boolean fails) {
      super(key);
      stage = 1;
      registry.enrol(this);
      a().failIf(fails);
      stage += 10;
      late = "set";
    }

    String advance() {
      stage++;
      return late;
    }
  }

  static class Chain extends Entity {
    final Chain rest;

    Chain(String key, int left) {
      super(key);
      rest = left == 0 ? null : new Chain(key + "+", left - 1);
    }

    int length() {
      return rest == null ? 1 : 1 + rest.length();
    }
  }

  @Workflow
  public static String initialisersRunInOrder() {
    Child child = new Child(Request.id());
    return child.first + " " + child.seen + " " + child.own;
  }

  @Workflow
  public static int existsWhileUnderConstruction() {
    return new Member(Request.id(), new Registry(Request.id()), false).stage;
  }

  @Workflow
  public static String caughtFailureLeavesItHalfBuilt() {
    try {
      new Member(Request.id(), new Registry(Request.id()), true);
      return "built";
    } catch (Oops e) {
      Member half = Entity.get(Member.class, Request.id());
      return half.stage + half.late;
    }
  }

  // > aborts
  @Workflow
  public static void uncaughtFailureLeavesNothing() {
    new Member("never", new Registry("never"), true);
  }

  @Workflow
  public static boolean nothingWasLeft() {
    return Entity.find(Member.class, "never").isPresent()
        || Entity.find(Registry.class, "never").isPresent();
  }

  @Workflow
  public static String argumentsRunBeforeAlreadyExists() {
    new Child(Request.id());
    try {
      new Child(Request.id());
      return "twice";
    } catch (AlreadyExists e) {
      return e.getMessage()
          + a().get()
          + " "
          + c().get()
          + " "
          + Entity.get(Child.class, Request.id()).own;
    }
  }

  @Workflow
  public static int createsRecursively() {
    return new Chain(a().name(), 5).length();
  }

  @Workflow
  public static String argumentTakesTheKeyFirst() {
    String key = Request.id();
    try {
      return new Box(key, new Box(key, 3).tick()).name();
    } catch (AlreadyExists e) {
      return Entity.get(Box.class, key).name();
    }
  }

  @Workflow
  public static String oddKeys() {
    String out = "";
    for (String key : List.of("", "a/b", "\u00e9\ud83d\ude00", " ", "x".repeat(300))) {
      out +=
          new Box(key + Request.id(), 0).next() + Entity.get(Box.class, key + Request.id()).key();
    }
    return out;
  }

  // > aborts
  @Workflow
  public static void takenKey() {
    b().tick();
    new Box("a", 0);
  }

  // > aborts
  @Workflow
  public static void nullKey() {
    new Box(a().echo(null), 0);
  }
}
