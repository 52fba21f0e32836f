/** Work that no loop of the application's shows, and that reads no text. */
public class Main extends Boxes {
  // > exceeds
  @Workflow
  public static boolean emptyAlternatives() {
    return "".matches("(|)".repeat(a().pass(60)) + "(?!)");
  }

  // > exceeds
  @Workflow
  public static boolean emptyRepeats() {
    return "".matches("(((?:^){" + a().pass(100_000) + "}){100000}){100000}");
  }

  @Workflow
  public static List<Boolean> ordinaryPatterns() {
    return List.of(
        "a,".repeat(a().pass(40)).matches("([^,]*)?,".repeat(40)),
        "ab".matches("(?i)(?<x>A|B|C)?(d|e)?(?:f|g)*(?=b)[](|)b]{1,50000}\\b(\\d*){3}\\Q\\E$"),
        "(|)".repeat(30).matches(java.util.regex.Pattern.quote("(|)".repeat(30))));
  }

  // > exceeds
  @Workflow
  public static int churnInASortedSet() {
    TreeSet<Integer> numbers = new TreeSet<>();
    for (int i = a().pass(0); i < 40_000; i++) {
      numbers.add(2 * i);
    }
    for (int i = 0; i < 1_400_000; i++) {
      numbers.add(40_001);
      numbers.remove(40_001);
    }
    return numbers.size();
  }
}
