// ! may be refused
/** It would pass a local call as it is, but has no form for a message. */
public class Main extends Boxes {
  static class Money extends BigDecimal {
    Money(int amount) {
      super(amount);
    }
  }

  // > shares
  @Workflow
  public static String run() {
    Box first = a();
    Box second = b();
    BigDecimal money = new Money(3);
    return first.echo(money) + " " + second.echo(money);
  }
}
