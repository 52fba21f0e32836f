/** Endless loops whose every turn is slow, because the JDK loops inside it. */
public class Main extends Boxes {
  // > exceeds
  @Workflow
  public static void fillingAnArray() {
    byte[] cells = new byte[a().pass(1 << 20)];
    while (true) {
      Arrays.fill(cells, (byte) 1);
    }
  }

  // > exceeds
  @Workflow
  public static void searchingAList() {
    List<String> list = new ArrayList<>(Collections.nCopies(a().pass(1_000_000), "x"));
    while (!list.contains(null)) {}
  }

  // > exceeds
  @Workflow
  public static boolean retainingFromALongList() {
    List<Integer> list = new ArrayList<>(IntStream.range(0, a().pass(100_000)).boxed().toList());
    return list.retainAll(List.copyOf(list));
  }

  // > exceeds
  @Workflow
  public static void keysThatCollide() {
    Set<Object> set = new HashSet<>(List.of(a().tick()));
    while (true) {
      set.add(new Object());
    }
  }

  // > exceeds
  @Workflow
  public static void throwingAndCatching() {
    int[] none = new int[a().pass(0)];
    while (true) {
      try {
        none[0]++;
      } catch (RuntimeException e) {
        continue;
      }
    }
  }

  // > exceeds
  @Workflow
  public static boolean aRepeatedGroupRecurses() {
    return "ab".repeat(a().pass(100_000)).matches("(a|b)*");
  }

  // > exceeds
  @Workflow
  public static int aStreamThatKnowsItsSize() {
    return IntStream.range(0, a().pass(2_000_000_000)).toArray().length;
  }

  // > exceeds
  @Workflow
  public static int joiningOneStringOften() {
    return String.join("", Collections.nCopies(a().pass(100_000), "x".repeat(100_000))).length();
  }

  // > exceeds
  @Workflow
  public static int replacingWithItself() {
    String text = "x".repeat(a().pass(100_000));
    return text.replace("x", text).length();
  }
}
