/** The further corners of the JDK that the compiler allows, with remote calls among them. */
public class Main extends Boxes {
  enum Colour {
    RED,
    GREEN
  }

  static final class Tag {
    final Colour colour;

    Tag(Colour colour) {
      this.colour = colour;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Tag that && colour == that.colour;
    }

    @Override
    public int hashCode() {
      return Objects.hash(getClass(), colour);
    }
  }

  static class Plain {}

  static class Settings extends Entity {
    Locale locale = Locale.FRANCE;
    Currency currency = Currency.getInstance("EUR");
    Class<?> type = Box.class;
    MathContext context = MathContext.DECIMAL32;
    OptionalInt count = OptionalInt.of(3);
    Map.Entry<String, Integer> entry = Map.entry("k", 1);

    Settings(String key) {
      super(key);
    }

    String show() {
      return locale + " " + currency + type.getSimpleName() + context + count + entry;
    }
  }

  static class Buffers extends Entity {
    final byte[] bytes = new byte[40];
    final char[] characters = new char[4];

    Buffers(String key) {
      super(key);
    }

    void fillAndFail() throws Exception {
      Base64.getEncoder().encode(new byte[3], bytes);
      "ab".getChars(0, 2, characters, 0);
      new StringBuilder("cd").getChars(0, 2, characters, 2);
      java.security.MessageDigest.getInstance("SHA-256").digest(bytes, 8, 32);
      a().fail("undo");
    }
  }

  @Workflow
  public static void open() {
    new Settings("s");
    new Buffers("b");
  }

  @Workflow
  public static String stored() {
    return Entity.get(Settings.class, "s").show();
  }

  // > aborts
  @Workflow
  public static void writesByTheJdkAreUndone() throws Exception {
    Entity.get(Buffers.class, "b").fillAndFail();
  }

  @Workflow
  public static String helpersLiveAcrossCalls() {
    var count = new java.util.concurrent.atomic.AtomicInteger();
    StringJoiner joiner = new StringJoiner(",", "[", "]");
    StringBuffer buffer = new StringBuffer();
    Random random = new Random(7);
    StringTokenizer words = new StringTokenizer("one two three");
    for (Box box : all()) {
      count.addAndGet(box.tick());
      joiner.add(box.name());
      buffer.append(words.nextToken()).append(random.nextInt(box.tick()));
    }
    return count + " " + joiner + buffer;
  }

  @Workflow
  public static String regularExpressions() {
    var pattern = java.util.regex.Pattern.compile("(\\w)(\\d+)");
    var matcher = pattern.matcher(a().name() + " " + b().name());
    StringBuilder out = new StringBuilder();
    while (matcher.find()) {
      matcher.appendReplacement(out, c().name() + "$1" + matcher.group(2));
    }
    return matcher.appendTail(out)
        + pattern.matcher("x1 y2").replaceAll(match -> a().name() + match.group())
        + Stream.of("x1", "y").filter(pattern.asMatchPredicate()).toList()
        + Arrays.toString("a, b,,c,,".split(",\\s*"))
        + Arrays.toString("a.b".split("\\."))
        + pattern.splitAsStream("-a1-b2-").toList()
        + "a$b".replaceFirst("\\$", "\\\\");
  }

  @Workflow
  public static String formatsAndDigests() throws Exception {
    byte[] bytes = a().name().getBytes(java.nio.charset.StandardCharsets.UTF_8);
    byte[] digest = java.security.MessageDigest.getInstance("SHA-256").digest(bytes);
    var symbols = java.text.DecimalFormatSymbols.getInstance(Locale.GERMANY);
    StringBuilder out = new StringBuilder();
    java.time.format.DateTimeFormatter.ISO_DATE.formatTo(LocalDate.EPOCH.plusDays(a().tick()), out);
    return HexFormat.of().formatHex(out, digest)
        + Base64.getEncoder().encodeToString(bytes)
        + java.nio.ByteBuffer.wrap(digest).getLong()
        + new java.text.DecimalFormat("#,##0.00", symbols).format(b().tickWide());
  }

  @Workflow
  public static int hashesWithinHashCode() {
    return new HashSet<>(List.of(new Tag(Colour.RED), new Tag(Colour.RED), new Plain())).size();
  }
}
