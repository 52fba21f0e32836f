package baton.conformance.processes;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.application.ClassPath;
import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.SourceApplication;
import baton.conformance.random.IndexPrograms;
import baton.conformance.random.RandomPrograms;
import baton.conformance.random.RunPrograms;
import baton.conformance.random.SharingPrograms;
import baton.testkit.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jetbrains.kotlin.cli.common.ExitCode;
import org.jetbrains.kotlin.cli.jvm.K2JVMCompiler;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The quick form of {@code bin/baton differ --processes}, and what its programs do not reach. */
@Tag("campaign")
class ProcessComparisonTest {
  private static final String SHOP =
      """
      import baton.*;
      import java.time.*;
      import java.time.format.*;
      import java.util.*;
      public class Shop {
        record Quote(Object price) { Quote { price = (Line) price; } }
        record Ask(int cents) implements Effect<Quote> {}
        record Line(String sku, byte[] code) {}
        record Day(String text) {
          Day { DateTimeFormatter.ofPattern("MM-dd HH").parse(text, LocalDate::from); }
        }
        public static class Order extends Run<String> {
          long cents;
          final List<Line> lines = new ArrayList<>();
          List<Line> first = List.of();
          /* migration */
          Order(String key) { super(key); }
          @Workflow(signedIn = true) public List<Object> add(String sku) {
            lines.add(new Line(sku + Request.caller(), HexFormat.of().parseHex("")));
            first = lines.size() % 2 == 0 ? first : lines.subList(0, 1);
            return List.of(lines, cents++);
          }
          protected String run() {
            while (lines.size() < 1_000) {
              int count = lines.size();
              await("line", () -> lines.size() > count);
              send(new Ask(count));
            }
            return "first";
          }
        }
        @Workflow public static void open(String key) { new Order(key).start(); }
        @Workflow public static void book(Day day) {}
        @Workflow public static String wrapped() {
          Object line = new Line("", null);
          try {
            return DateTimeFormatter.ISO_DATE.parse("2026-01-01", parsed -> (String) line);
          } catch (DateTimeParseException failure) {
            return failure.getMessage() + failure.getCause();
          }
        }
      }
      """;

  private static final String KOTLIN =
      """
      import baton.*
      sealed interface Payment
      @JvmRecord data class Card(val number: String) : Payment
      @JvmRecord data class Voucher(val code: String) : Payment
      data class Refund(val payment: Payment) { init { require((payment as Card).number != "") } }
      class `A gift`(val note: String)
      class Till(key: String) : Entity(key) {
        private val sales = mutableListOf(1, 2)
        private var page: List<Int> = emptyList()
        private var code = byteArrayOf(1)
        private val total by lazy { sales.sum() }
        @Workflow fun refund(refund: Refund) = sales.add(total)
        @Workflow fun turn() { page = sales.subList(0, 2) }
        @Workflow fun pair() = listOf(code, "".toByteArray().also { code = it }, emptyList<Int>())
        @Workflow fun unwrap() = (listOf<Any>(`A gift`("")).first() as Card).number
        companion object { @JvmStatic @Workflow fun open() { Till("t") } }
      }
      """;

  private final ProcessComparison comparison = new ProcessComparison(1);

  @Test
  void theConstructSuite() {
    SourceApplication.compileTogether(
            Corpus.sources().stream()
                .filter(source -> source.name().matches("(calls|fields)/.*|values/exceptions.*"))
                .toList())
        .forEach(comparison::add);
    requireNoDifference();
  }

  @Test
  void randomPrograms() {
    Stream.of(
            RandomPrograms.generate(1, 6),
            SharingPrograms.generate(1, 3),
            RunPrograms.generate(1, 3),
            IndexPrograms.generate(1, 2))
        .flatMap(List::stream)
        .forEach(comparison::add);
    requireNoDifference();
  }

  @Test
  void signedInCallersKeptCodeAndMigratedEntities() {
    String edited = SHOP.replace("\"first\"", "\"second\"").replace("< 1_000", "< 2_000");
    String migrated =
        edited.replace(
            "/* migration */",
            "String note; @Migration(2) private void migrateTo2() { note = \"old\"; }");
    comparison.add(
        "shop",
        Stream.of(SHOP, edited, migrated)
            .map(ApplicationReader::fromSources)
            .map(Compiler::compile)
            .toList(),
        calls(
            "Shop.open [\"a\"]",
            "Order/a.add [\"x\"]",
            "Order/a.add [\"y\"]",
            "Shop.book [{\"text\": \"12-24 18\"}]",
            "Shop.wrapped []"));
    requireNoDifference();
  }

  @Test
  void kotlin(@TempDir Path folder) throws IOException {
    Path source = Files.writeString(folder.resolve("Till.kt"), KOTLIN);
    Path classes = folder.resolve("classes");
    String[] arguments = {
      "-no-stdlib",
      "-no-reflect",
      "-nowarn",
      "-java-parameters",
      "-jvm-target",
      "17",
      "-cp",
      System.getProperty("java.class.path"),
      "-d",
      classes.toString(),
      source.toString()
    };
    assertThat(new K2JVMCompiler().exec(System.err, arguments)).isEqualTo(ExitCode.OK);
    Path library =
        Path.of(kotlin.Unit.class.getProtectionDomain().getCodeSource().getLocation().getPath());
    comparison.add(
        "kotlin",
        List.of(Compiler.compile(ApplicationReader.read(List.of(classes, library), List.of()))),
        calls(
            "Till.open []",
            "Till/t.turn []",
            "Till/t.refund [{\"payment\": {\"@type\": \"Card\", \"number\": \"1\"}}]",
            "Till/t.refund [{\"payment\": {\"@type\": \"Voucher\", \"code\": \"1\"}}]",
            "Till/t.pair []",
            "Till/t.pair []",
            "Till/t.unwrap []"));
    requireNoDifference();
  }

  /** The compiler does not check that a class has the methods which its interface has gained. */
  @Test
  void codeThatTheJvmCannotLink() {
    String source =
        """
        import baton.*;
        interface Rounding { int round(int cents); }
        class Down implements Rounding { public int round(int cents) { return cents; } }
        public class Till {
          @Workflow public static int pay(int cents) {
            Rounding rounding = new Down();
            return rounding.round(cents);
          }
        }
        """;
    Map<String, byte[]> classes =
        new TreeMap<>(ApplicationReader.fromSources(source).originalBytes());
    String hidden =
        source
            .replace("implements Rounding { public", "{")
            .replace("Rounding rounding", "var rounding");
    classes.put("Down", ApplicationReader.fromSources(hidden).originalBytes().get("Down"));
    comparison.add(
        "till",
        List.of(Compiler.compile(new Application(ClassPath.of(classes.values()), Map.of()))),
        calls("Till.pay [7]"));
    requireNoDifference();
  }

  private static List<Call> calls(String... lines) {
    return Stream.of(lines).map(Call::parse).toList();
  }

  private void requireNoDifference() {
    assertThat(comparison.differences()).isEmpty();
    assertThat(comparison.replyCount()).isGreaterThan(50);
  }
}
