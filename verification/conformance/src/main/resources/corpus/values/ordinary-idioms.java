/** What everyday code does, which only looks like shared or hidden state. */
public class Main extends Boxes {
  interface Limits {
    int MOST = 3;
    List<String> NAMES = List.of("x", "y");
  }

  enum Step {
    START,
    MIDDLE,
    END;
    private static final Map<String, Step> BY_NAME =
        Arrays.stream(values()).collect(Collectors.toMap(Step::name, step -> step));

    Step next() {
      return values()[Math.min(ordinal() + 1, 2)];
    }
  }

  static final class Quote implements Cloneable {
    private final List<String> lines = new ArrayList<>();
    private long cents;

    Quote line(String text, long price) {
      lines.add(text);
      cents += price;
      return this;
    }

    @Override
    public Quote clone() {
      try {
        return (Quote) super.clone();
      } catch (CloneNotSupportedException e) {
        throw new AssertionError(e);
      }
    }
  }

  record Digest(byte[] bytes) {
    Digest {
      bytes = bytes.clone();
    }

    @Override
    public byte[] bytes() {
      return bytes.clone();
    }
  }

  @Workflow
  public static String atomicsAsLocals() {
    var count = new java.util.concurrent.atomic.AtomicInteger();
    var last = new java.util.concurrent.atomic.AtomicReference<Box>();
    all()
        .forEach(
            box -> {
              count.addAndGet(box.tick());
              last.set(box);
            });
    return count.updateAndGet(n -> n + a().tick()) + " " + last.get();
  }

  @Workflow
  public static String builderAndClone() {
    Quote quote = new Quote().line(a().name(), b().tick());
    Quote copy = quote.clone().line(c().name(), 1);
    return quote.lines + " " + quote.cents + " " + a().echo(copy).cents;
  }

  @Workflow
  public static String enumsAndConstants() {
    String out = "";
    for (Step step = Step.START; step != Step.END; step = a().echo(step).next()) {
      out +=
          Step.BY_NAME.get(step.name())
              + ""
              + Step.valueOf(b().note("END")).compareTo(step)
              + Limits.NAMES.get(step.ordinal())
              + Limits.MOST;
    }
    return out;
  }

  @Workflow
  public static int switchOnAJdkEnum() {
    return switch (a().echo(Request.time().atOffset(ZoneOffset.UTC).getDayOfWeek())) {
      case SATURDAY, SUNDAY -> b().tick();
      default -> c().tick();
    };
  }

  @Workflow
  public static String money() {
    BigDecimal total = BigDecimal.ZERO;
    for (Box box : all()) {
      total = total.add(BigDecimal.valueOf(box.tick(), 2).multiply(new BigDecimal("1.075")));
    }
    return total.setScale(2, RoundingMode.HALF_EVEN)
        + " "
        + total.divide(BigDecimal.valueOf(3), MathContext.DECIMAL64)
        + String.format(Locale.ROOT, " %,.3f", total);
  }

  @Workflow
  public static String text() {
    String line = " Alpha, beta ,GAMMA," + a().name();
    return Arrays.stream(line.split(","))
            .map(String::strip)
            .map(word -> b().note(word.toLowerCase(Locale.ROOT)))
            .sorted()
            .collect(Collectors.joining("|"))
        + line.chars().filter(Character::isUpperCase).count()
        + "%05d".formatted(c().tick())
        + line.replaceAll("\\s+", "_");
  }

  @Workflow
  public static String bytes() {
    byte[] raw = a().name().getBytes(java.nio.charset.StandardCharsets.UTF_8);
    Digest digest = b().echo(new Digest(raw));
    raw[0]++;
    digest.bytes()[0] = 0;
    return Base64.getEncoder().encodeToString(digest.bytes())
        + HexFormat.of().formatHex(raw)
        + UUID.nameUUIDFromBytes(raw)
        + new UUID(Request.random().nextLong(), 1);
  }

  @Workflow
  public static String dates() {
    LocalDate today = LocalDate.ofInstant(Request.time(), ZoneId.of("Asia/Tokyo"));
    LocalDate due = a().echo(today.plusDays(b().tick()));
    return due.format(java.time.format.DateTimeFormatter.ISO_DATE)
        + java.time.temporal.ChronoUnit.DAYS.between(today, due)
        + Duration.between(Request.time(), Request.time().plusSeconds(c().tick()));
  }

  @Workflow
  public static String oldCollections() {
    Stack<Box> stack = new Stack<>();
    Vector<String> names = new Vector<>();
    stack.addAll(all());
    while (!stack.isEmpty()) {
      names.add(stack.pop().name());
    }
    return names.toString();
  }

  @Workflow
  public static String entriesSortedByValue() {
    Map<String, Integer> scores = new HashMap<>();
    all().forEach(box -> scores.put(box.key(), box.tick()));
    return scores.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .map(entry -> a().note(entry.getKey()))
        .toList()
        .toString();
  }

  @Workflow
  public static String searchOfAGraph() {
    Deque<Box> frontier = new ArrayDeque<>(List.of(a()));
    Set<Box> seen = new HashSet<>();
    String out = "";
    while (!frontier.isEmpty()) {
      Box at = frontier.poll();
      if (seen.add(at)) {
        out += at.name();
        frontier.add(at.next());
      }
    }
    return out;
  }
}
