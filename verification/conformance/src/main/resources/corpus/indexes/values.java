/** What an index may hold, and who may change one. */
public class Main extends Boxes {
  static final Index<Object> THINGS = Index.named("things");

  enum Colour { RED, GREEN {} }

  record Pair(Object left, Object right) {}

  record Counted(int number, Box box) {
    @Override
    public int number() {
      return box.tick();
    }
  }

  static class Session extends Entity implements Deletable {
    final Index<String> notes;
    Page<String> last;

    Session(String key) {
      super(key);
      notes = Index.<String>named("notes").of(this);
    }

    int note(String text) {
      notes.put(text, text);
      last = notes.all().page(null, 1);
      return last.values().size();
    }
  }

  @Workflow
  public static String allowed() {
    List<Object> values =
        List.of(
            "x".repeat(4_096), 1, 2L, 'c', true, 0.5, Colour.GREEN, BigDecimal.TEN, new UUID(1, 2),
            Duration.ZERO, ZoneId.of("Europe/Oslo"), LocalDate.EPOCH, a(), new Counted(1, b()),
            new Pair(null, new Pair(c(), Colour.RED)));
    for (int i = 0; i < values.size(); i++) {
      THINGS.put(i, values.get(i));
    }
    Page<Object> page = THINGS.all().page(null, 1_000);
    return page.values().equals(values) + " " + THINGS.between(1, 3).page(null, 5);
  }

  @Workflow
  public static int keptInAnEntity() {
    Session session = Entity.find(Session.class, "s").orElseGet(() -> new Session("s"));
    return session.note("b") + session.note("a") + session.notes.all().page(null, 9).values().size();
  }

  // > aborts Main.hold [0]
  // > aborts Main.hold [1]
  // > aborts Main.hold [2]
  // > aborts Main.hold [3]
  // > aborts Main.hold [4]
  // > aborts Main.hold [5]
  // > aborts Main.hold [6]
  // > aborts Main.hold [7]
  @Workflow
  public static void hold(int choice) {
    THINGS.put(
        0,
        switch (choice) {
          case 0 -> null;
          case 1 -> List.of(1);
          case 2 -> new Pair(1, new int[1]);
          case 3 -> new Pair(Entity.get(Session.class, "s"), 1);
          case 4 -> "x".repeat(4_097);
          case 5 -> new Pair("é".repeat(1_100), "é".repeat(1_100));
          case 6 -> new Date(0);
          default -> THINGS;
        });
  }

  // > Main.read [0]
  // > aborts Main.read [1]
  // > aborts Main.read [2]
  // > aborts Main.read [3]
  // > aborts Main.read [4]
  // > aborts Main.read [5]
  @Workflow(readOnly = true)
  public static boolean read(int choice) {
    return attempt(choice);
  }

  static boolean attempt(int choice) {
    switch (choice) {
      case 1 -> THINGS.put(1, THINGS.find(1).orElseThrow());
      case 2 -> THINGS.of("empty").add(1, 1);
      case 3 -> THINGS.remove(1);
      case 4 -> THINGS.all().take(1);
      case 5 -> THINGS.add(1, 1);
      default -> THINGS.of("empty").all().take(1);
    }
    return THINGS.remove("absent");
  }
}
