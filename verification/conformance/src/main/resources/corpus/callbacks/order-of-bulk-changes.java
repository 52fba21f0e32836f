/** Bulk changes call back in the JDK's order, stop where it stops, and outdate the same views. */
public class Main extends Boxes {
  @Workflow
  public static List<Integer> reversed() {
    List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
    list.reversed().replaceAll(each -> a().add(each));
    list.reversed().removeIf(each -> b().add(each) % 2 == 0);
    return list;
  }

  @Workflow
  public static String fixedSize() {
    try {
      return "" + Arrays.asList(1, 2, 3).removeIf(each -> a().pass(each) == 2);
    } catch (UnsupportedOperationException refused) {
      return refused.getMessage();
    }
  }

  // > aborts
  @Workflow
  public static int partOfASortedStack() {
    Stack<Integer> stack = new Stack<>();
    stack.addAll(List.of(2, 1));
    List<Integer> part = stack.subList(0, 1);
    stack.sort(null);
    return part.getFirst();
  }
}
