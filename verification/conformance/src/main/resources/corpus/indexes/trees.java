/** Trees that split, grow to three levels, and are emptied from either end and from within. */
public class Main extends Boxes {
  static final Index<Integer> NUMBERS = Index.named("numbers");

  // > Main.fill ["rising", 0, 300, 1]
  // > Main.fill ["falling", 0, 300, -1]
  // > Main.fill ["scattered", 0, 400, 7919]
  @Workflow
  public static void fill(String group, int from, int count, int step) {
    for (int i = from; i < from + count; i++) {
      NUMBERS.of(group).put(i * step % 10_007, i);
    }
  }

  // > Main.walk ["rising", 112]
  // > Main.walk ["falling", 64]
  // > Main.walk ["scattered", 1000]
  @Workflow(readOnly = true)
  public static List<Page<Integer>> walk(String group, int limit) {
    List<Page<Integer>> pages = new ArrayList<>();
    for (Index.Range<Integer> range :
        List.of(NUMBERS.of(group).all(), NUMBERS.of(group).between(-224, 224).reversed())) {
      String cursor = null;
      do {
        pages.add(range.page(cursor, limit));
        cursor = pages.getLast().next();
      } while (cursor != null);
    }
    return pages;
  }

  @Workflow
  public static List<List<Integer>> drain() {
    return List.of(
        NUMBERS.of("rising").between(100, 230).take(1_000),
        NUMBERS.of("falling").all().reversed().take(200),
        NUMBERS.of("scattered").all().take(150));
  }

  @Workflow
  public static boolean emptyAndFillAgain() {
    NUMBERS.of("rising").all().take(1_000);
    fill("rising", 0, 140, 1);
    return NUMBERS.of("rising").remove(139) && NUMBERS.of("rising").find(138).isPresent();
  }
}
