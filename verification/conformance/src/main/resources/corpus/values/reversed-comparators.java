/** Two reversals of one comparator are equal, and the JDK's natural orders reverse into each other. */
public class Main extends Boxes {
  @Workflow
  public static List<Boolean> own() {
    Comparator<String> order = Comparator.comparing(String::length);
    return List.of(
        Collections.reverseOrder(order).equals(order.reversed()),
        order.reversed() == order.reversed(),
        order.reversed().equals(order),
        order.reversed().equals(a().echo(order.reversed())),
        Set.of(order.reversed()).contains(order.reversed()));
  }

  @Workflow
  public static List<Boolean> natural() {
    Comparator<String> up = Comparator.naturalOrder();
    Comparator<String> down = Comparator.reverseOrder();
    return List.of(
        a().echo(up.reversed()) == down,
        up.equals(a().echo(Collections.reverseOrder(down))),
        up.reversed().equals(up));
  }

  // > Main.own []
  // > Main.natural []
}
