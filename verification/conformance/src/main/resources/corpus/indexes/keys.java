/** Keys of every kind, their order, and what is refused. */
public class Main extends Boxes {
  static final Index<String> NAMES = Index.named("names");

  static List<Object> keys() {
    return List.of(
        b(), "b", "a\0", "a", "", "\uffff", "\ud800", List.of("a", 2), List.of("a", -2, a()), 0, -1, 16L,
        Long.MIN_VALUE, Long.MAX_VALUE, LocalDate.MIN, LocalDate.of(2027, 1, 8), Instant.MAX,
        Instant.ofEpochSecond(-1, 5), "x".repeat(1_024), new ArrayList<>(List.of(1, 2, 3, 4, 5, 6, 7, 8)));
  }

  @Workflow
  public static List<String> fill() {
    int number = 0;
    for (Object key : keys()) {
      NAMES.put(key, "n" + number++);
      NAMES.of(key).of(1).put(key, "group " + number);
    }
    return NAMES.all().page(null, 100).values();
  }

  @Workflow
  public static List<Page<String>> pageByPage() {
    List<Page<String>> pages = new ArrayList<>();
    for (Index.Range<String> range : List.of(NAMES.all(), NAMES.between(0, "b").reversed())) {
      String cursor = null;
      do {
        pages.add(range.page(cursor, 3));
        cursor = pages.getLast().next();
      } while (cursor != null);
    }
    return pages;
  }

  @Workflow
  public static String taken() {
    String messages = NAMES.of(List.of(a(), 1)) + " " + NAMES.equals(Index.named("names"));
    for (Object key : List.of(16, a(), List.of("a", 2L), LocalDate.MIN)) {
      try {
        NAMES.add(key, "again");
      } catch (AlreadyExists taken) {
        messages += taken.getMessage();
      }
    }
    return messages;
  }

  @Workflow
  public static List<String> refused() {
    List<String> messages = new ArrayList<>();
    List<Runnable> mistakes =
        List.of(
            () -> NAMES.find(null),
            () -> NAMES.of(1.5),
            () -> NAMES.remove(List.of()),
            () -> NAMES.put(List.of(List.of(1)), "nested"),
            () -> NAMES.put(Collections.nCopies(9, 1), "nine"),
            () -> NAMES.between("x".repeat(1_025), null),
            () -> NAMES.all().page(null, 0),
            () -> NAMES.all().take(1_001),
            () -> NAMES.all().page("", 1),
            () -> NAMES.all().page("not a cursor", 1));
    for (Runnable mistake : mistakes) {
      try {
        mistake.run();
      } catch (IllegalArgumentException refusal) {
        messages.add(refusal.getMessage());
      }
    }
    return messages;
  }

  @Workflow
  public static List<Object> beneathAStream() {
    return keys().stream().<Object>map(key -> NAMES.of(key).of(1).find(key).orElseThrow()).toList();
  }

  // > aborts
  @Workflow
  public static void undone() {
    NAMES.all().take(5);
    NAMES.put("a", "changed");
    NAMES.of("new").put(1, "one");
    a().fail("afterwards");
  }
}
