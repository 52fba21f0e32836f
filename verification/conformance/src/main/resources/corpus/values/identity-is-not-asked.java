/** Using == on what never left, or on enums, entities and null, is no reason to abort. */
public class Main extends Boxes {
  record Point(int x) {}

  static final class Money {
    final long cents;

    Money(long cents) {
      this.cents = cents;
    }

    @Override
    public boolean equals(Object other) {
      if (this == other) {
        return true;
      }
      if (other == null || getClass() != other.getClass()) {
        return false;
      }
      return cents == ((Money) other).cents;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(cents);
    }
  }

  static final class Token {
    final String name;

    Token(String name) {
      this.name = name;
    }
  }

  static class Till extends Entity {
    final Set<Money> seen = new HashSet<>();
    final List<Token> tokens = new ArrayList<>();
    Money last;

    Till(String key) {
      super(key);
    }

    boolean offer(Money money) {
      boolean repeated = money.equals(last);
      last = money;
      return seen.add(money) || repeated;
    }

    int take(Token token) {
      tokens.add(token);
      return tokens.indexOf(token);
    }

    String drop() {
      Token first = tokens.getFirst();
      return tokens.remove(first) + first.name;
    }
  }

  static Till till() {
    return Entity.find(Till.class, "t").orElseGet(() -> new Till("t"));
  }

  @Workflow
  public static String theUsualEquals() {
    Money money = new Money(5);
    return till().offer(money)
        + " "
        + till().offer(money)
        + till().offer(new Money(5))
        + till().offer(new Money(6))
        + a().echo(money).equals(money);
  }

  @Workflow
  public static String identityWithinTheReceiver() {
    return till().take(new Token("x")) + " " + till().take(new Token("y")) + till().drop();
  }

  @Workflow
  public static String nullsAndDifferentValues() {
    Point point = a().echo(new Point(1));
    Point same = point;
    return (point == null)
        + " "
        + (point == same)
        + (point == new Point(1))
        + List.of(point).contains(new Point(1));
  }
}
