// ! may be refused
/** Object.equals is ==, also where the JDK calls it. */
public class Main extends Boxes {
  static class Node {
    final int number = 1;
  }

  record Wrapped(int[] cells) {}

  // > shares
  @Workflow
  public static boolean direct() {
    Node node = new Node();
    return a().echo(node).equals(node);
  }

  // > shares
  @Workflow
  public static boolean contains() {
    Node node = new Node();
    return new ArrayList<>(List.of(node)).contains(a().echo(node));
  }

  // > shares
  @Workflow
  public static int fixedList() {
    Node node = new Node();
    return List.of(node).indexOf(a().echo(node));
  }

  // > shares
  @Workflow
  public static boolean objects() {
    int[] cells = {1};
    return Objects.equals(a().echo(cells), cells);
  }

  // > shares
  @Workflow
  public static boolean component() {
    Wrapped wrapped = new Wrapped(new int[1]);
    return a().echo(wrapped).equals(wrapped);
  }

  // > shares
  @Workflow
  public static boolean deque() {
    Deque<Integer> deque = new ArrayDeque<>();
    return a().echo(deque).equals(deque);
  }

  // > shares
  @Workflow
  public static boolean lambda() {
    int n = a().tick();
    IntSupplier body = () -> n;
    return a().echo(body).equals(body);
  }
}
