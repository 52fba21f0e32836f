import java.time.temporal.*;

/** Things that never change, and so must pass between entities. */
public class Main extends Boxes {
  @Workflow
  public static String partsOfTheCalendar() {
    Clock clock = a().echo(Clock.fixed(Request.time(), ZoneId.of("Asia/Tokyo")));
    return "" + LocalDateTime.now(clock) + b().echo(WeekFields.of(DayOfWeek.SATURDAY, 3))
        + c().echo(ChronoField.DAY_OF_MONTH.range());
  }

  @Workflow
  public static String address() {
    return a().echo(java.net.URI.create("https://example.org/a%20b?c=d")).getPath();
  }

  @Workflow
  public static String pagesOfShortLists() {
    List<String> one = Collections.singletonList("x");
    return "" + a().echo(one.subList(0, 1)) + a().echo(one.subList(1, 1))
        + a().echo(Collections.emptyList().subList(0, 0));
  }

  record Price(BigDecimal amount, Currency currency, Locale locale) {}

  @Workflow
  public static List<Object> asResults() {
    Currency euro = a().echo(Currency.getInstance("EUR"));
    return List.of(
        new Price(BigDecimal.TEN, euro, Locale.FRANCE),
        Map.of(euro, 1),
        java.net.URI.create("https://example.org"),
        all().stream().mapToInt(Box::tick).summaryStatistics(),
        all().stream().mapToInt(Box::tick).max(),
        Map.entry("a", 1),
        BitSet.valueOf(new long[] {5}));
  }

  // > aborts
  @Workflow
  public static boolean lookUpWithNoClass() {
    return Entity.find(a().<Class<Box>>echo(null), "a").isPresent();
  }
}
