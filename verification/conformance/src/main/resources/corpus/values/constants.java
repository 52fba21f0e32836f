/** Constant tables are no mutable statics. */
public class Main extends Boxes {
  record Rate(String name, BigDecimal factor) {}

  enum Plan {
    FREE(0, n -> n),
    PAID(5, n -> n * 2);
    final int cents;
    final IntUnaryOperator scale;

    Plan(int cents, IntUnaryOperator scale) {
      this.cents = cents;
      this.scale = scale;
    }
  }

  static final int[] PRIMES = {2, 3, 5, 7};
  static final List<Rate> RATES =
      List.of(new Rate("low", new BigDecimal("0.10")), new Rate("high", BigDecimal.TEN));
  static final Map<String, Integer> CODES;
  static final Rate NONE = new Rate("none", BigDecimal.ZERO);
  static final java.util.regex.Pattern DIGITS = java.util.regex.Pattern.compile("\\d+");
  static final Function<Box, String> NAMER = Box::name;

  static {
    Map<String, Integer> codes = new TreeMap<>();
    for (int i = 0; i < 3; i++) {
      codes.put("c" + i, i * i);
    }
    CODES = Collections.unmodifiableMap(codes);
  }

  static class Member extends Entity {
    Rate rate = NONE;
    Plan plan = Plan.PAID;
    List<Rate> rates = RATES;

    Member(String key) {
      super(key);
    }

    @Workflow
    public String show() {
      return rate.equals(NONE) + " " + plan.scale.applyAsInt(plan.cents) + rates;
    }
  }

  @Workflow
  public static String tables() {
    int sum = 0;
    for (int prime : PRIMES) {
      sum += a().add(prime);
    }
    for (var code : CODES.entrySet()) {
      sum += b().add(code.getValue());
    }
    return sum + " " + c().echo(RATES) + DIGITS.matcher(NAMER.apply(a())).replaceAll("#");
  }

  @Workflow
  public static void stored() {
    new Member("m");
  }
  // > Member/m.show
}
