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
