/** Every immutable kind of field survives storage, with its extremes. */
public class Main extends Boxes {
  enum Colour {
    RED,
    GREEN {
      @Override
      public String toString() {
        return "green";
      }
    }
  }

  record Money(BigDecimal amount, Optional<Colour> colour, Box owner) {}

  static class Holder extends Entity {
    boolean z;
    byte b;
    short s;
    char c;
    int i;
    long l;
    float f;
    double d;
    Boolean boxedZ;
    Byte boxedB;
    Short boxedS;
    Character boxedC;
    Integer boxedI;
    Long boxedL;
    Float boxedF;
    Double boxedD;
    String text;
    Colour colour;
    DayOfWeek day;
    BigDecimal decimal;
    BigInteger integer;
    UUID id;
    Optional<Optional<String>> maybe = Optional.empty();
    Money money;
    Object any;
    Number number;
    Comparable<?> comparable;
    Entity entity;
    transient int fleeting;
    volatile long shaky;
    List<Object> times = List.of();

    Holder(String key) {
      super(key);
    }

    @Workflow
    public void fill(boolean fails) {
      z = !z;
      b += 127;
      s -= 32767;
      c -= 1;
      i += Integer.MIN_VALUE + 1;
      l += Long.MAX_VALUE;
      f = f == 0 ? Float.NaN : -0f;
      d = d == 0 ? Double.NEGATIVE_INFINITY : Double.MIN_VALUE;
      boxedZ = z;
      boxedB = b;
      boxedS = s;
      boxedC = c;
      boxedI = i;
      boxedL = l;
      boxedF = f;
      boxedD = d;
      text = text + "\u0000\ud800\u20ac";
      colour = z ? Colour.GREEN : Colour.RED;
      day = DayOfWeek.of(z ? 1 : 7);
      decimal = new BigDecimal(z ? "-1.2300" : "1E+400");
      integer = BigInteger.TWO.pow(200).negate();
      id = new UUID(l, -1);
      maybe = Optional.of(Optional.ofNullable(z ? null : "in"));
      money = new Money(decimal, Optional.of(colour), a());
      any = z ? (Object) s : money;
      number = z ? (Number) f : integer;
      comparable = id;
      entity = z ? this : b();
      fleeting++;
      shaky--;
      a().failIf(fails);
    }

    @Workflow
    public void clock() {
      ZonedDateTime overlap =
          ZonedDateTime.of(2026, 10, 25, 2, 30, 0, 1, ZoneId.of("Europe/Paris"))
              .withLaterOffsetAtOverlap();
      times =
          List.of(
              Instant.MIN,
              Instant.MAX,
              Request.time(),
              LocalDate.MIN,
              LocalTime.MAX,
              LocalDateTime.MAX,
              overlap,
              overlap.toOffsetDateTime(),
              overlap.toOffsetDateTime().toOffsetTime(),
              Duration.ofSeconds(-1, 5),
              Period.of(1, -14, 40),
              Year.of(-5),
              YearMonth.of(2027, 2),
              MonthDay.of(2, 29),
              Month.MAY,
              ZoneOffset.ofHoursMinutes(-3, -30),
              ZoneId.of("UTC"),
              java.time.temporal.ChronoUnit.DAYS,
              RoundingMode.HALF_EVEN);
    }

    @Workflow
    public String show() {
      return a().echo(times)
          + " "
          + decimal
          + decimal.scale()
          + (colour == Colour.GREEN)
          + (entity == this)
          + text.length()
          + (int) c
          + fleeting
          + money
          + maybe;
    }
  }

  @Workflow
  public static void open() {
    new Holder("h");
  }
  // > aborts Holder/h.fill [true]
  // > Holder/h.fill [false]
  // > Holder/h.clock
  // > Holder/h.show
  // > aborts Holder/h.fill [true]
  // > Holder/h.fill [false]
  // > Holder/h.show
}
