/** The compiler cannot see that these show an identity hash. */
public class Main extends Boxes {
  static class Plain {}

  record Holder(Object thing) {}

  // > forbidden
  @Workflow
  public static String inAList() {
    return "" + List.of(new Plain());
  }

  // > forbidden
  @Workflow
  public static String inARecord() {
    return new Holder(new int[1]).toString();
  }

  // > forbidden
  @Workflow
  public static String formatted() {
    return String.format("%s", new Plain());
  }

  // > forbidden
  @Workflow
  public static int asAnObject() {
    return new Holder(new Plain()).thing().hashCode();
  }
}
