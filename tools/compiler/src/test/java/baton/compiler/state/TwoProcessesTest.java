package baton.compiler.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.run.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs what could show an identity hash or the JVM's salt in two processes, in which those differ.
 * Each case is run once so that its exception is the reply, and once so that it is caught.
 */
@Tag("processes")
class TwoProcessesTest {
  private static final String REFUSED = "baton.Unsupported";
  private static final String SOURCE =
      """
      import java.math.*; import java.text.*; import java.time.*; import java.time.chrono.*;
      import java.time.format.*; import java.time.temporal.*; import java.util.concurrent.*;
      import java.util.function.*; import java.util.regex.*; import java.util.stream.*;
      import static java.time.format.DateTimeFormatter.ofPattern;
      public class Main {
        @Workflow public static String run(int number) { return "" + value(number); }
        @Workflow public static String caught(int number) {
          try { return run(number); }
          catch (DateTimeParseException e) { return e.getErrorIndex() + e.getParsedString() + causes(e); }
          catch (DateTimeException | ArrayStoreException e) { return causes(e); }
        }
        static String causes(Throwable e) { return e == null ? "" : e + causes(e.getCause()); }
        static Object value(int number) { return switch (number) { CASES default -> null; }; }
      }
      class Rows extends ArrayList<Object> { Rows(Object row) { add(row); add(this); } }
      class Named extends TreeMap<String, Object> {
        Named(Object value) { put("a", value); }
        @Override public String toString() { return "named" + super.toString(); }
      }
      class Stopped extends Clock {
        public ZoneId getZone() { return ZoneOffset.UTC; }
        public Clock withZone(ZoneId zone) { return this; }
        public Instant instant() { return Instant.EPOCH; }
      }
      class Late extends Stopped { @Override public int hashCode() { return super.hashCode() + 1; } }
      class Early extends Clock {
        public ZoneId getZone() { return ZoneOffset.UTC; }
        public Clock withZone(ZoneId zone) { return this; }
        public Instant instant() { return Instant.EPOCH; }
        @Override public int hashCode() { return super.hashCode() - 1; }
      }
      enum Size { SMALL; int hash() { return super.hashCode(); } }
      class Pair extends AbstractMap.SimpleImmutableEntry<Object, Object> { Pair(Object key) { super(key, 1); } }
      """;

  /** Each expression, and a part of its reply. */
  private static final Map<String, String> CASES = new LinkedHashMap<>();

  static {
    CASES.put(
        "LocalDateTime.parse(\"2024-01-02 10:30:15\", ofPattern(\"yyyy-MM-dd hh:mm:ss\"))",
        "{HourOfAmPm=10, MicroOfSecond=0, MilliOfSecond=0, MinuteOfHour=30, NanoOfSecond=0, Sec");
    CASES.put(
        "ZonedDateTime.from(ofPattern(\"YYYY-MM-dd hh VV\").parse(\"2024-01-02 10 UTC\"))",
        "{DayOfMonth=2, HourOfAmPm=10, MonthOfYear=1, WeekBasedYear");
    CASES.put(
        "LocalDate.parse(\"2024-01-02 Fri 3 4\", ofPattern(\"yyyy-MM-dd E Q F\"))",
        "Conflict found: A field differs from the one derived from 2024-01-02");
    CASES.put("LocalDate.parse(\"02.01.2024\", ofPattern(\"dd.MM.yyyy\"))", "2024-01-02");
    CASES.put("ofPattern(\"MM hh mm\").parse(\"01 02 03\")", REFUSED);
    CASES.put(
        "new DateTimeFormatterBuilder().parseDefaulting(ChronoField.ERA, 1).toFormatter()",
        REFUSED);
    CASES.put("ofPattern(\"yyyy\")", "Value(YearOfEra");
    CASES.put(
        "Stream.of(\"a,1\", \"a,2\").map(l -> l.split(\",\")).collect(Collectors.toMap(r -> r[0], r -> r))",
        "Duplicate key a (attempted merging values java.lang.String[] and java.lang.String[])");
    CASES.put(
        "Stream.of(1, 3).collect(Collectors.toMap(n -> n % 2, n -> List.of(n)))",
        "Duplicate key 1 (attempted merging values [1] and [3])");
    CASES.put("Set.of(Collections.nCopies(2, List.of(new int[0])).toArray())", "duplicate element");
    CASES.put("Map.of(Function.identity(), 1, Function.identity(), 2)", "duplicate key");
    CASES.put(
        "Pattern.compile(\"(?<d>1)(?<c>2)(?<b>3)(?<e>4)(?<a>5)\").namedGroups()",
        "{d=1, c=2, b=3, e=4, a=5}");
    CASES.put(
        "Pattern.compile(\"(?<d>1)(?<c>2)(?<e>3)(?<a>4)\").matcher(\"\").namedGroups()",
        "{d=1, c=2, e=3, a=4}");
    CASES.put("ZoneId.SHORT_IDS.keySet()", "[ACT, AET, AGT, ART");
    CASES.put("ZoneId.of(\"JST\", ZoneId.SHORT_IDS)", "Asia/Tokyo");
    CASES.put("Chronology.getAvailableChronologies()", "[Hijrah-umalqura, ISO, Japanese, Minguo");
    CASES.put(
        "ofPattern(\"y\").withResolverFields(ChronoField.values()).getResolverFields()",
        "[AlignedDayOfWeekInMonth, AlignedDayOfWeekInYear, ");
    CASES.put("new DecimalFormatSymbols(Locale.US).hashCode()", "");
    CASES.put("NumberFormat.getCompactNumberInstance().hashCode()", "");
    CASES.put("JapaneseChronology.INSTANCE.period(1, 2, 3).hashCode()", "");
    CASES.put("Objects.hash(Collectors.counting(), Gatherers.windowFixed(2))", "");
    CASES.put("Collectors.counting()", REFUSED);
    CASES.put("String.format(\"%h\", DayOfWeek.MONDAY)", REFUSED);
    CASES.put(
        "String.format(\"%h\", \"a\") + \" %s%%h\".formatted(DayOfWeek.MONDAY)", "61 MONDAY%h");
    CASES.put(
        "IntStream.range(0, 200).filter(i -> BigInteger.valueOf(1891).isProbablePrime(1)).count()",
        "\"0\"");
    CASES.put("Function.identity().getClass().getName()", REFUSED);
    CASES.put("(String) (Object) Function.identity()", "Function$$Lambda cannot be cast");
    CASES.put("List.of(Function.identity()).toArray(new String[1])", "ArrayStoreException");
    CASES.put("new ConcurrentHashMap<>(Map.of(\"logo\", new byte[1]))", REFUSED);
    CASES.put("new ConcurrentHashMap<>(Map.of(\"logo\", List.of(1)))", "{logo=[1]}");
    CASES.put("new Rows(new int[0])", REFUSED);
    CASES.put("new Rows(1)", "[1, (this Collection)]");
    CASES.put("new Named(new int[0])", REFUSED);
    CASES.put(
        "Stream.<Object>iterate(1, Rows::new).skip(1_500).findFirst().get()", "a call depth over");
    CASES.put("new Named(1)", "named{a=1}");
    CASES.put("new Pair(new int[0])", REFUSED);
    CASES.put("new Pair(DayOfWeek.MONDAY).hashCode() + \" \" + new Pair(2)", " 2=1");
    CASES.put("Clock.offset(new Stopped(), Duration.ofDays(1))", "Stopped@0");
    CASES.put("List.of(new Late().hashCode(), new Early().hashCode())", "[1, -1]");
    CASES.put("new DecimalFormatSymbols(Locale.US)", REFUSED);
    CASES.put("Size.SMALL.hash() - Size.SMALL.hashCode()", "\"0\"");
    CASES.put("Arrays.deepToString(new Object[] {List.of(new int[0])})", REFUSED);
    CASES.put("Arrays.deepToString(new Object[] {new int[][] {{1}}, List.of(2)})", "[[[1]], [2]]");
    CASES.put(
        "Optional.of(new Object[1]).map(a -> { a[0] = a; return Arrays.toString(a); })", REFUSED);
    CASES.put(
        "Optional.of(new Object[1]).map(a -> { a[0] = a; return Arrays.deepToString(a); })",
        "[[...]]");
    CASES.put(
        "Stream.of(Stream.of(1).map(n -> n).spliterator()).peek(Spliterator::estimateSize).toList()",
        REFUSED);
    CASES.put(
        "java.lang.reflect.Array.newInstance(Function.identity().getClass(), 1).getClass().getName()",
        REFUSED);
  }

  @TestFactory
  Stream<DynamicTest> repliesAreTheSameInBoth(@TempDir Path folder) throws Exception {
    List<String> expressions = List.copyOf(CASES.keySet());
    String cases =
        IntStream.range(0, expressions.size())
            .mapToObj(i -> "case " + i + " -> " + expressions.get(i) + ";")
            .collect(Collectors.joining("\n"));
    Path jar =
        Files.write(folder.resolve("app.jar"), OneWorker.jarOf(SOURCE.replace("CASES", cases)));
    List<String> here = replies(jar);
    List<String> there = repliesOfAnotherProcess(jar);
    return IntStream.range(0, expressions.size())
        .mapToObj(
            i ->
                DynamicTest.dynamicTest(
                    expressions.get(i),
                    () ->
                        assertThat(here.get(i))
                            .as(expressions.get(i))
                            .isEqualTo(there.get(i))
                            .doesNotContain("/0x")
                            .contains(CASES.get(expressions.get(i)))));
  }

  private static List<String> repliesOfAnotherProcess(Path jar) throws Exception {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=3", // Identity hashes are then a sequence.
                "-cp",
                System.getProperty("java.class.path"),
                TwoProcessesTest.class.getName(),
                jar.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String output = new String(other.getInputStream().readAllBytes(), UTF_8);
    assertThat(other.waitFor()).isZero();
    return output.lines().toList();
  }

  public static void main(String[] arguments) throws IOException {
    replies(Path.of(arguments[0])).forEach(System.out::println);
  }

  private static List<String> replies(Path jar) throws IOException {
    OneWorker worker = new OneWorker(Programs.load(Files.readAllBytes(jar)), Map.of());
    return IntStream.range(0, CASES.size())
        .mapToObj(i -> worker.run("run", "[" + i + "]") + worker.run("caught", "[" + i + "]"))
        .toList();
  }
}
