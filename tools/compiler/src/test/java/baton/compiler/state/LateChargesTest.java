package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.Limits;
import baton.steps.program.Program;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request must be stopped before the JDK allocates far more for it than its limit. */
class LateChargesTest {
  private static final long LIMIT_BYTES = 256 << 10;
  private static final long TOLERATED_BYTES = 16 * LIMIT_BYTES;

  /** Each makes a text of about 16 million characters. */
  private static final Program TEXTS =
      OneWorker.compile(
          """
          import java.time.LocalDate;
          import java.time.format.*;
          public class Main {
            static class Label {
              final String text = "x".repeat(16_000);
              @Override public String toString() { return text; }
            }
            @Workflow public static int strings() {
              return Collections.nCopies(1_000, new Label().text).toString().length();
            }
            @Workflow public static int labels() {
              return Collections.nCopies(1_000, new Label()).toString().length();
            }
            @Workflow public static int doubledFormatter() {
              var format = new DateTimeFormatterBuilder().appendLiteral("x".repeat(1_000)).toFormatter(Locale.ROOT);
              for (int i = 0; i < 14; i++) {
                format = new DateTimeFormatterBuilder().append(format).append(format).toFormatter(Locale.ROOT);
              }
              return format.format(LocalDate.EPOCH).length();
            }
            @Workflow public static int arrayOfLabels() {
              return Arrays.toString(Collections.nCopies(1_000, new Label()).toArray()).length();
            }
            static class Failure extends RuntimeException {
              Failure(String message) { super(message); }
            }
            @Workflow public static int ownErrors() {
              return Collections.nCopies(1_000, new Failure(new Label().text)).toString().length();
            }
            static class Worded extends RuntimeException {
              final String text = new Label().text;
              @Override public String getMessage() { return text; }
            }
            @Workflow public static int wordedErrors() {
              return Collections.nCopies(1_000, new Worded()).toString().length();
            }
            @Workflow public static int doubledPadding() {
              var format = new DateTimeFormatterBuilder().padNext(100_000).appendLiteral('x').toFormatter(Locale.ROOT);
              for (int i = 0; i < 7; i++) {
                format = new DateTimeFormatterBuilder().append(format).append(format).toFormatter(Locale.ROOT);
              }
              return format.format(LocalDate.EPOCH).length();
            }
            @Workflow public static int longMonth() {
              var builder = new DateTimeFormatterBuilder();
              var names = Map.of(1L, new Label().text);
              for (int i = 0; i < 1_000; i++) {
                builder.appendText(java.time.temporal.ChronoField.MONTH_OF_YEAR, names);
              }
              return builder.toFormatter(Locale.ROOT).format(LocalDate.EPOCH).length();
            }
            @Workflow public static int wrappedErrors() {
              Throwable error = new Failure(new Label().text);
              for (int i = 0; i < 500; i++) error = new RuntimeException(error);
              return error.getMessage().length();
            }
            @Workflow public static int quotedNumbers() {
              String text = new Label().text;
              for (int i = 0; i < 1_000; i++) {
                try { return Short.parseShort(text); } catch (NumberFormatException e) {}
              }
              return 0;
            }
            @Workflow public static int builtMessages() {
              var error = new java.net.URISyntaxException(new Label().text, "bad");
              int length = 0;
              for (int i = 0; i < 1_000; i++) length += error.getMessage().length();
              return length;
            }
            @Workflow public static int delimiters() {
              var joiner = new StringJoiner(new Label().text);
              for (int i = 0; i < 1_000; i++) joiner.add("");
              return String.valueOf(joiner).length();
            }
            @Workflow public static int prefixes() {
              var joining = java.util.stream.Collectors.joining(",", new Label().text, "");
              return java.util.stream.IntStream.range(0, 1_000).mapToObj(Integer::toString)
                  .collect(java.util.stream.Collectors.groupingBy(text -> text, joining)).size();
            }
            @Workflow public static long windows() {
              return java.util.stream.Stream.generate(() -> "").limit(11_000)
                  .gather(java.util.stream.Gatherers.windowSliding(10_000)).count();
            }
            static BitSet bits() {
              BitSet bits = new BitSet();
              bits.set(0, 1_500_000);
              return bits;
            }
            @Workflow public static int printedBits() { return ("" + bits()).length(); }
            @Workflow public static BitSet returnedBits() { return bits(); }
            @Workflow public static int hugeRegex() {
              return java.util.regex.Pattern.compile("a?".repeat(100_000)).flags();
            }
            @Workflow public static int longDatePattern() {
              return DateTimeFormatter.ofPattern("[zzzz]".repeat(30_000)).toString().length();
            }
            @Workflow public static int rounded(int places) {
              return String.format("%.2f", new java.math.BigDecimal("1e-" + places)).length();
            }
            @Workflow public static int numbersInALongText() {
              String text = "12".repeat(100_000);
              int total = 0;
              for (int i = 0; i < 1_000; i++) total += Integer.parseInt(text, 2 * i, 2 * i + 2, 10);
              return total;
            }
            @Workflow public static int keptMatchers() {
              var pattern = java.util.regex.Pattern.compile("(a)".repeat(100));
              List<Object> kept = new ArrayList<>();
              for (int i = 0; i < 10_000; i++) kept.add(pattern.matcher("a"));
              return kept.size();
            }
            @Workflow public static int keptGroups() {
              var inner = java.util.stream.Collectors.groupingBy((Integer i) -> i, java.util.stream.Collectors.toSet());
              return java.util.stream.IntStream.range(0, 15_000).boxed()
                  .collect(java.util.stream.Collectors.groupingBy(i -> i, inner)).size();
            }
            static final java.util.stream.Collector<Integer, ?, TreeMap<Integer, Long>> BY_REMAINDER =
                java.util.stream.Collectors.groupingBy(i -> i % 3, TreeMap::new, java.util.stream.Collectors.counting());
            @Workflow public static String fewGroups() {
              return java.util.stream.IntStream.range(0, 15_000).boxed().collect(BY_REMAINDER).toString();
            }
            static class Own<V> extends TreeMap<Integer, V> {}
            @Workflow public static String fewOwnGroups() {
              return java.util.stream.IntStream.range(0, 15_000).boxed().collect(
                  java.util.stream.Collectors.groupingBy(i -> i % 3, Own::new, java.util.stream.Collectors.counting())).toString();
            }
            @Workflow public static int keptOwnGroups() {
              var inner = java.util.stream.Collectors.groupingBy((Integer i) -> i, Own::new, java.util.stream.Collectors.toSet());
              return java.util.stream.IntStream.range(0, 15_000).boxed()
                  .collect(java.util.stream.Collectors.groupingBy(i -> i, Own::new, inner)).size();
            }
            static class Link extends Entity {
              Link(String key) { super(key); }
              static Link at(int place) { return find(Link.class, "" + place).orElseGet(() -> new Link("" + place)); }
              int pass(long[] values, int left) {
                return (left == 0 ? 0 : at(left).pass(values, left - 1)) + values.length;
              }
            }
            @Workflow public static int keptCopies() { return Link.at(0).pass(new long[20_000], 50); }
            @Workflow public static int formattedTo() {
              var format = new DateTimeFormatterBuilder().appendLiteral(new Label().text).toFormatter(Locale.ROOT);
              var text = new StringBuilder();
              for (int i = 0; i < 1_000; i++) format.formatTo(LocalDate.EPOCH, text);
              return text.length();
            }
            @Workflow public static int indented() { return "a\\n".repeat(100_000).indent(0).length(); }
            @Workflow public static int manyFormatters() {
              int length = 0;
              for (int i = 0; i < 400; i++) {
                length += new DateTimeFormatterBuilder().append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
                    .toFormatter(Locale.ROOT).format(LocalDate.EPOCH.atStartOfDay()).length();
              }
              return length;
            }
            @Workflow public static int oneLabel() {
              Label label = new Label();
              int length = 0;
              for (int i = 0; i < 1_000; i++) {
                length += label.toString().length();
              }
              return length;
            }
            @Workflow public static String ordinary() {
              var symbols = new java.text.DecimalFormatSymbols(Locale.ROOT);
              symbols.setCurrencySymbol("EUR");
              return new DateTimeFormatterBuilder().appendLiteral("on ").append(DateTimeFormatter.ISO_LOCAL_DATE)
                  .appendLiteral(' ').appendText(java.time.temporal.ChronoField.MONTH_OF_YEAR, Map.of(1L, "Jan"))
                  .toFormatter(Locale.ROOT).format(LocalDate.EPOCH)
                  + ", " + new java.text.DecimalFormat("\\u00a4 0", symbols).format(1);
            }
            @Workflow public static int currencySymbol() {
              var symbols = new java.text.DecimalFormatSymbols(Locale.ROOT);
              symbols.setCurrencySymbol("x".repeat(16_000));
              return new java.text.DecimalFormat("\\u00a4 ".repeat(1_000) + "0", symbols).format(1).length();
            }
          }
          """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "strings",
        "labels",
        "arrayOfLabels",
        "ownErrors",
        "wordedErrors",
        "doubledFormatter",
        "doubledPadding",
        "longMonth",
        "wrappedErrors",
        "quotedNumbers",
        "builtMessages",
        "delimiters",
        "prefixes",
        "windows",
        "printedBits",
        "hugeRegex",
        "longDatePattern",
        "formattedTo",
        "indented",
        "currencySymbol"
      })
  void aLongTextIsChargedBeforeItIsMade(String workflow) {
    assertThat(bytesAllocatedBy(workflow)).isLessThan(TOLERATED_BYTES);
  }

  @Test
  void aReturnedBitSetIsWrittenOnlyAsFarAsAResultMayGo() {
    Limits usual = Limits.DEFAULT;
    OneWorker worker = new OneWorker(TEXTS, Map.of());
    worker.limits =
        new Limits(usual.calls(), usual.depth(), usual.loopTurns(), LIMIT_BYTES, 256 << 10);

    assertThat(bytesAllocatedBy("returnedBits", worker)).isLessThan(TOLERATED_BYTES);
  }

  @Test
  void roundingADecimalPaysForItsPlaces() {
    OneWorker worker = new OneWorker(TEXTS, Map.of());
    worker.limits = Limits.DEFAULT.withLoopTurns(20_000);

    assertThat(worker.run("rounded", "[100]")).isEqualTo("4");
    assertThat(worker.run("rounded", "[100000]")).contains("loop turns");
  }

  @Test
  void aNumberInALongTextPaysOnlyForItsDigits() {
    OneWorker worker = limitedWorker();
    worker.limits = worker.limits.withLoopTurns(20_000);

    assertThat(worker.run("numbersInALongText", "[]")).isEqualTo("12000");
  }

  @Test
  void aCollectorPaysForEachGroup() {
    assertThat(bytesAllocatedBy("keptGroups")).isLessThan(TOLERATED_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fewGroups", "fewOwnGroups"})
  void butNotForJoiningOne(String workflow) {
    assertThat(limitedWorker().run(workflow, "[]")).isEqualTo("\"{0=5000, 1=5000, 2=5000}\"");
  }

  /** In docs/known-issues.md. Only the guard for the heap stops these, at the cost of a pause. */
  @ParameterizedTest
  @ValueSource(strings = {"keptMatchers", "keptOwnGroups", "keptCopies"})
  void knownIssueSomeObjectsAreKeptForFarLessThanTheirSize(String workflow) {
    long bytes = bytesAllocatedBy(workflow);

    assertThatThrownBy(() -> assertThat(bytes).isLessThan(TOLERATED_BYTES))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void askingOneObjectForItsTextCostsNoMemory() {
    assertThat(limitedWorker().run("oneLabel", "[]")).isEqualTo("16000000");
  }

  @Test
  void ordinaryFormatsWork() {
    assertThat(limitedWorker().run("ordinary", "[]")).isEqualTo("\"on 1970-01-01 Jan, EUR 1\"");
  }

  @Test
  void aFormatterMayBeBuiltForEachRow() {
    assertThat(limitedWorker().run("manyFormatters", "[]")).isEqualTo("7600");
  }

  private static OneWorker limitedWorker() {
    Limits usual = Limits.DEFAULT;
    OneWorker worker = new OneWorker(TEXTS, Map.of());
    worker.limits =
        new Limits(
            usual.calls(), usual.depth(), usual.loopTurns(), LIMIT_BYTES, usual.valueBytes());
    return worker;
  }

  private static long bytesAllocatedBy(String workflow) {
    return bytesAllocatedBy(workflow, limitedWorker());
  }

  private static long bytesAllocatedBy(String workflow, OneWorker worker) {
    worker.run(workflow, "[]"); // The first run also loads classes.

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    String reply = worker.run(workflow, "[]");
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(reply).as("no other abort").matches("\\d+|.*LimitExceeded.*");
    return bytes;
  }
}
