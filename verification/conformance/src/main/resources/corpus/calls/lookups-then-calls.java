/** A look-up may share its hop with the call after it, but nothing may change places. */
public class Main extends Boxes {
  static Box missing() {
    return Entity.get(Box.class, "none");
  }

  static class Asker extends Entity {
    int stage;
    final List<Integer> seen = new ArrayList<>();

    Asker(String key) {
      super(key);
    }

    @Workflow
    public int ask(String key) {
      try {
        return Entity.get(Box.class, key).add(++stage);
      } catch (NotFound e) {
        return -stage;
      }
    }

    @Workflow
    public int askWithALocalEffect(String key) {
      try {
        return Entity.get(Box.class, key).pass(seen.add(1) ? 1 : 0);
      } catch (NotFound e) {
        return -seen.size();
      }
    }
  }

  @Workflow
  public static int argumentIncrementsALocal() {
    int turns = 0;
    try {
      Entity.get(Box.class, "none").add(turns++);
    } catch (NotFound e) {
      return turns;
    }
    return -1;
  }

  @Workflow
  public static String argumentWouldThrow() {
    int zero = a().pass(0);
    int[] none = {};
    String out = "";
    try {
      Entity.get(Box.class, "none").add(1 / zero);
    } catch (RuntimeException e) {
      out += e.getClass().getSimpleName();
    }
    try {
      Entity.get(Box.class, "none").add(none[0]);
    } catch (RuntimeException e) {
      out += e.getClass().getSimpleName();
    }
    try {
      Entity.get(Box.class, "a").add(1 / zero);
    } catch (RuntimeException e) {
      out += e.getClass().getSimpleName();
    }
    return out;
  }

  @Workflow
  public static String differentHandlers() {
    Box box;
    try {
      box = Entity.get(Box.class, a().odd() ? "none" : "b");
    } catch (NotFound e) {
      return "lookup";
    }
    try {
      return box.name() + box.fail("x");
    } catch (Oops | NotFound e) {
      return "call";
    }
  }

  @Workflow
  public static String onlyTheCallIsGuarded() {
    try {
      Box box = missing();
      try {
        return box.name();
      } catch (NotFound e) {
        return "inner";
      }
    } catch (NotFound e) {
      return "outer";
    }
  }

  @Workflow
  public static String usedOnOnlyOnePath() {
    try {
      Box box = missing();
      return a().pass(1) == 0 ? box.name() : "skipped";
    } catch (NotFound e) {
      return "missing";
    }
  }

  @Workflow
  public static String usedOnlyForItsKey() {
    try {
      return missing().key() + Entity.get(Box.class, "nor").hashCode();
    } catch (NotFound e) {
      return e.getMessage();
    }
  }

  @Workflow
  public static String twoMissing() {
    try {
      Box first = Entity.get(Box.class, "x");
      Box second = Entity.get(Box.class, "y");
      return second.name() + first.name();
    } catch (NotFound e) {
      return e.getMessage();
    }
  }

  @Workflow
  public static String argumentCreatesTheTarget() {
    String key = Request.id();
    try {
      return Entity.get(Box.class, key).note(new Box(key, 1).name());
    } catch (NotFound e) {
      return "" + Entity.find(Box.class, key);
    }
  }

  @Workflow
  public static int argumentDrawsANumber() {
    try {
      Entity.get(Box.class, "none").add(Request.random().nextInt());
    } catch (NotFound e) {
      a().tick();
    }
    return Request.random().nextInt();
  }

  @Workflow
  public static int fieldOfAMissingEntity() {
    try {
      Entity.get(Box.class, "none").value = a().tick();
    } catch (NotFound e) {
      return a().get();
    }
    return -1;
  }

  @Workflow
  public static String localKeepsItsOldValue() {
    Box box = a();
    try {
      box = Entity.get(Box.class, "none");
      box.tick();
    } catch (NotFound e) {
      return box.name();
    }
    return "found";
  }

  @Workflow
  public static String nullKeyAndClass() {
    String none = a().echo(null);
    try {
      return "" + Entity.find(Box.class, none) + Entity.get(Box.class, none).name();
    } catch (NotFound e) {
      return e.getMessage();
    }
  }

  @Workflow
  public static void open() {
    new Asker("q");
  }
  // > Asker/q.ask ["none"]
  // > Asker/q.ask ["a"]
  // > Asker/q.askWithALocalEffect ["none"]
  // > Asker/q.askWithALocalEffect ["b"]
}
