/** A sealed interface of records as a parameter and as a result. */
public class Main extends Boxes {
  sealed interface Method {}

  sealed interface Electronic extends Method {}

  record Card(String type, BigDecimal limit) implements Electronic {}

  record Cash() implements Method {}

  record Split(List<Method> parts) implements Method {}

  sealed interface Result<T> {}

  record Ok<T>(T value) implements Result<T> {}

  record Failed<T>(String why) implements Result<T> {}

  @Workflow
  public static Method pay(Method method) {
    return method instanceof Card card ? new Split(List.of(a().echo(card), new Cash())) : method;
  }

  @Workflow
  public static Result<Method> check(Result<Long> given, Card plain) {
    return given instanceof Ok<Long>(Long cents) && cents > a().pass(1)
        ? new Ok<>(plain)
        : new Failed<>("" + given);
  }

  // > Main.pay [{"@type": "Card", "type": "debit", "limit": 1.50}]
  // > Main.pay [{"@type": "Cash"}]
  // > Main.pay [{"parts": [{"limit": 2.50, "@type": "Card"}, {"@type": "Cash"}], "@type": "Split"}]
  // > Main.pay [null]
  // > Main.check [{"value": 2, "@type": "Ok"}, {"type": "credit"}]
  // > Main.check [{"@type": "Failed", "why": "no"}, null]
}
