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

  // > exceeds
  @Workflow
  public static boolean hiddenByAComment() {
    return "".matches("(?x)#[\n" + "(|)".repeat(a().pass(60)) + "(?!)#]");
  }

  // > exceeds
  @Workflow
  public static boolean hiddenByACommentUnderAFlag() {
    String regex = "#[\n" + "(|)".repeat(a().pass(60)) + "(?!)#]";
    return java.util.regex.Pattern.compile(regex, java.util.regex.Pattern.COMMENTS).matcher("").matches();
  }

  // > exceeds
  @Workflow
  public static boolean hiddenByAControlCharacter() {
    return "".matches("\\c[?" + "(|)".repeat(a().pass(60)) + "(?!)]");
  }

  // > exceeds
  @Workflow
  public static int longWordOfSigmas() {
    return "Σ".repeat(a().pass(200_000)).toLowerCase().length();
  }

  // > exceeds
  @Workflow
  public static int sigmaBeforeALongNumber() {
    return ("ΑΣ" + "1".repeat(a().pass(200_000))).toLowerCase(Locale.ROOT).length();
  }

  // > exceeds
  @Workflow
  public static int raisedByAFormat() {
    return "%S".formatted("ß".repeat(a().pass(400_000))).length();
  }

  // > exceeds
  @Workflow
  public static int longRunOfMarks() {
    String marks = "\u0301\u0316".repeat(a().pass(150_000));
    return java.text.Normalizer.normalize(marks, java.text.Normalizer.Form.NFD).length();
  }

  // > exceeds
  @Workflow
  public static boolean deepPathAndBack() {
    String path = "a/".repeat(a().pass(150_000)) + "../".repeat(150_000);
    return java.net.URI.create(path).normalize().isAbsolute();
  }

  @Workflow
  public static List<Integer> ordinaryText() {
    String text = "Ο ΟΔΥΣΣΕΑΣ ΕΦΥΓΕ ΝΩΡΙΣ. Größe, İZMİR. ".repeat(a().pass(300));
    return List.of(
        text.toLowerCase().hashCode(),
        text.toUpperCase(Locale.ROOT).hashCode(),
        java.text.Normalizer.normalize(text, java.text.Normalizer.Form.NFD).hashCode());
  }

  @Workflow
  public static List<Boolean> ordinaryPatterns() {
    return List.of(
        "a-1".matches("(?x) ( [a-z] + ) # letters (|)[\n - ( \\d {1,3} ) # digits"),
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
