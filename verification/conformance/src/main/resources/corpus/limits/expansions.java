public class Main extends Boxes {
  private static final String MARKS = "a\u0301\u0316\u0327\u0334\u0345\u05b0\u05b1\u05b2\u05b3\u05b4\u05b5\u05b6";

  record Name(String text) {}

  // > exceeds
  @Workflow
  public static int ordersOfMarks() {
    return java.util.regex.Pattern.compile(MARKS + "\u05b7".repeat(a().pass(1)), java.util.regex.Pattern.CANON_EQ).flags();
  }

  // > exceeds
  @Workflow
  public static boolean prefixesOfAGrapheme() {
    return ("a" + "\u0301\u0316".repeat(a().pass(20_000))).matches("(?c)[b]");
  }

  // > exceeds
  @Workflow
  public static int hexDelimiter() {
    return HexFormat.ofDelimiter("x".repeat(a().pass(100_000))).formatHex(new byte[150_000]).length();
  }

  // > exceeds
  @Workflow
  public static int hexPrefixOfARange() {
    return HexFormat.of().withPrefix("x".repeat(a().pass(100_000))).formatHex(new byte[150_000], 1, 140_000).length();
  }

  // > exceeds
  @Workflow
  public static int hexSuffixAppended() {
    HexFormat hex = HexFormat.of().withSuffix("x".repeat(a().pass(100_000)));
    return hex.formatHex(new StringBuilder(), new byte[150_000]).length();
  }

  // > exceeds
  @Workflow
  public static int lineSeparator() {
    byte[] separator = "#".repeat(a().pass(3_000_000)).getBytes();
    return Base64.getMimeEncoder(400, separator).withoutPadding().encodeToString(new byte[900_000]).length();
  }

  // > exceeds
  @Workflow
  public static int lineSeparatorInAStream() throws java.io.IOException {
    var bytes = new java.io.ByteArrayOutputStream();
    Base64.getMimeEncoder(4, "#".repeat(a().pass(300_000)).getBytes()).wrap(bytes).write(new byte[150_000]);
    return bytes.size();
  }

  // > exceeds
  @Workflow
  public static int ligatures() {
    return java.text.Normalizer.normalize("\ufdfa".repeat(a().pass(60_000_000)), java.text.Normalizer.Form.NFKD).length();
  }

  // > exceeds
  @Workflow
  public static int recordRaisedByAFormat() {
    return String.format("%d%% %S", 1, new Name("ß".repeat(a().pass(400_000)))).length();
  }

  // > exceeds
  @Workflow
  public static int listRaisedByAFormat() {
    return "%2$s %<S".formatted(1, List.of("ß".repeat(a().pass(400_000)))).length();
  }

  // > exceeds
  @Workflow
  public static boolean waysToMatchNothingAtEachPlace() {
    return java.util.regex.Pattern.compile("(?:|)".repeat(13) + "(?!)").matcher("x".repeat(a().pass(1_000_000))).find();
  }

  // > exceeds
  @Workflow
  public static String tinyDecimalRounded() {
    return String.format("%.2f", new java.math.BigDecimal("1e-" + a().pass(50_000_000)));
  }

  // > exceeds
  @Workflow
  public static Object longDatePattern() {
    return java.time.format.DateTimeFormatter.ofPattern("[zzzz]".repeat(a().pass(10_000))).parse("") == null;
  }

  @Workflow
  public static List<Object> ordinaryWindowsAndErrors() {
    var text = new StringBuilder("on ");
    java.time.format.DateTimeFormatter.ofPattern("d.M.uuuu").formatTo(java.time.LocalDate.EPOCH, text);
    return List.of(
        text.toString(),
        Stream.iterate(1, n -> n + 1).gather(java.util.stream.Gatherers.windowSliding(a().pass(3))).limit(2).toList(),
        Stream.of("a", "b").collect(Collectors.joining(", ", "<", ">")),
        new IllegalStateException(new ArithmeticException("zero")).getMessage(),
        Integer.parseInt("a12b", 1, 3, 10),
        new StringJoiner("-").add("a").merge(new StringJoiner("+").add("b").add("c")).toString());
  }

  static class Label {
    final String text = "x".repeat(1_000_000);

    @Override
    public String toString() {
      return text;
    }
  }

  // > exceeds
  @Workflow
  public static int argumentRepeated() {
    return String.format("%1$s".repeat(a().pass(3_000)), new Label()).length();
  }

  // > exceeds
  @Workflow
  public static int argumentRepeatedInAMessage() {
    return java.text.MessageFormat.format("{0}".repeat(a().pass(3_000)), List.of(new Label().text)).length();
  }

  // > exceeds
  @Workflow
  public static int ownIterableJoined() {
    List<String> parts = Collections.nCopies(a().pass(3_000), new Label().text);
    return String.join("", (Iterable<String>) () -> parts.iterator()).length();
  }

  // > exceeds
  @Workflow
  public static int messagesPrinted() {
    return Collections.nCopies(a().pass(3_000), new RuntimeException(new Label().text)).toString().length();
  }

  // > exceeds
  @Workflow
  public static int longLiteral() {
    return java.util.regex.Pattern.compile(java.util.regex.Pattern.quote("a".repeat(a().pass(900_000)))).flags();
  }

  // > exceeds
  @Workflow
  public static int manyVariants() {
    return String.format(Locale.forLanguageTag("en" + "-abcde".repeat(a().pass(20_000))), "%,d", 1_000).length();
  }

  // > exceeds
  @Workflow
  public static int longDecimal() {
    var format = new java.text.DecimalFormat("0");
    format.setParseBigDecimal(true);
    return format.parse("7".repeat(a().pass(3_000_000)), new java.text.ParsePosition(0)).intValue();
  }

  @Workflow
  public static List<Object> ordinaryFormats() throws java.text.ParseException {
    var format = new java.text.DecimalFormat("#,##0.0");
    format.setParseBigDecimal(true);
    return List.of(
        format.parse("1,234.50").toString(),
        java.text.MessageFormat.format("{0} {1} {2,number} {3} {0}", new Name("a"), List.of(1), a().pass(7), null),
        java.text.MessageFormat.format("{0,list}", List.of("a", "b")),
        String.join("-", (Iterable<String>) () -> List.of("a", "b").iterator()),
        String.format(Locale.forLanguageTag("de-CH-1996"), "%-12s|%.3s", new Name("a"), Optional.of(1)),
        "word7".matches("word|".repeat(30_000) + "word7"));
  }

  @Workflow
  public static List<Object> ordinary() throws java.io.IOException {
    byte[] bytes = "Größe".repeat(a().pass(40)).getBytes();
    var wrapped = new java.io.ByteArrayOutputStream();
    try (var out = Base64.getMimeEncoder().wrap(wrapped)) {
      out.write(bytes);
    }
    return List.of(
        HexFormat.ofDelimiter(", ").withPrefix("0x").formatHex(bytes, 2, 9),
        HexFormat.of().formatHex(new StringBuilder(), bytes, 0, 4).toString(),
        Base64.getMimeEncoder(8, new byte[] {'\n'}).encodeToString(bytes),
        new String(wrapped.toByteArray()),
        java.net.URLEncoder.encode("Größe", java.nio.charset.StandardCharsets.UTF_8),
        String.format(Locale.ROOT, "%S %d %S %<s %1$b %S", new Name("ß"), 7, List.of("ä"), null),
        java.util.regex.Pattern.compile("Việt caf[é] स्त्र्यं", java.util.regex.Pattern.CANON_EQ).matcher("Vie\u0323\u0302t cafe\u0301 स्त्र्यं").matches());
  }
}
