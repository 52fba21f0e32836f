package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A comparison that ignores case pays for what it converts, whoever calls it. */
class CaselessPricesTest {
  private static final Program TEXTS =
      OneWorker.compile(
          """
          import static java.lang.String.CASE_INSENSITIVE_ORDER;
          import java.util.function.*;
          import java.util.stream.*;
          public class Main {
            @Workflow public static int compare(String way, int letter, int times) {
              String a = Character.toString(letter).repeat(10_000);
              String b = Character.toString(Character.toLowerCase(letter)).repeat(10_000);
              for (int i = 0; i < times; i++) use(way, a, b, CASE_INSENSITIVE_ORDER);
              return CASE_INSENSITIVE_ORDER.compare(a, b);
            }
            static void use(String way, String a, String b, Comparator<String> order) {
              switch (way) {
                case "direct" -> order.compare(a, b);
                case "reference" -> ((ToIntBiFunction<String, String>) order::compare).applyAsInt(a, b);
                case "reversed" -> order.reversed().compare(a, b);
                case "objects" -> Objects.compare(a, b, order);
                case "set" -> { var set = new TreeSet<>(order); set.add(a); set.add(b); }
                case "queue" -> { var queue = new PriorityQueue<>(order); queue.add(a); queue.add(b); }
                case "list" -> new ArrayList<>(List.of(a, b)).sort(order);
                case "linked" -> new LinkedList<>(List.of(a, b)).sort(order);
                case "view" -> Collections.sort(Arrays.asList(a, b), order);
                case "own" -> { var table = new Table(); table.add(a); table.add(b); table.sort(order); }
                case "equalArrays" -> Arrays.equals(new String[] {a}, new String[] {b}, order);
                case "copyOnWrite" -> new java.util.concurrent.CopyOnWriteArrayList<>(List.of(a, b)).sort(order);
                case "short", "shortAndUnequal" -> {
                  String c = a.substring(0, 32), d = way.equals("short") ? b.substring(0, 32) : b.substring(0, 31) + "!";
                  for (int i = 0; i < a.length(); i += 32) order.compare(c, d);
                }
                case "array" -> Arrays.sort(new String[] {a, b}, order);
                case "search" -> Collections.binarySearch(List.of(a), b, order);
                case "max" -> Collections.max(List.of(a, b), order);
                case "stream" -> Stream.of(a, b).sorted(order).toList();
                case "collector" -> Stream.of(a, b).collect(Collectors.minBy(order));
                case "compareToIgnoreCase" -> a.compareToIgnoreCase(b);
                case "equalsIgnoreCase" -> a.equalsIgnoreCase(b);
                default -> throw new IllegalArgumentException(way);
              }
            }
            static class Table extends ArrayList<String> {
              Comparator<? super String> order;
              @Override public void sort(Comparator<? super String> by) { super.sort(order = by); }
            }
            @Workflow public static boolean keepsItsOrder(boolean isDirect) {
              List<String> table = new Table();
              if (isDirect) table.sort(CASE_INSENSITIVE_ORDER);
              else Collections.sort(table, CASE_INSENSITIVE_ORDER);
              return CASE_INSENSITIVE_ORDER.equals(((Table) table).order);
            }
            @Workflow public static String sortLongTexts() {
              List<String> texts = new ArrayList<>();
              for (int i = 0; i < 1_000; i++) texts.add((i % 2 == 0 ? "a" : "A") + i * 7 % 1_000 + "x".repeat(1_000));
              texts.sort(CASE_INSENSITIVE_ORDER);
              return texts.get(2).substring(0, 4);
            }
          }
          """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "direct",
        "reference",
        "reversed",
        "objects",
        "set",
        "queue",
        "list",
        "linked",
        "view",
        "own",
        "copyOnWrite",
        "equalArrays",
        "short",
        "shortAndUnequal",
        "array",
        "search",
        "max",
        "stream",
        "collector",
        "compareToIgnoreCase",
        "equalsIgnoreCase"
      })
  void aLoopOfComparisonsRunsOutOfTurns(String way) {
    assertThat(compare(way, 0x416, 2)).isEqualTo("0");
    assertThat(compare(way, 0x416, 100)).contains("loop turns");
  }

  @Test
  void soDoesOneOverSurrogatePairs() {
    assertThat(compare("direct", 0x10400, 2)).isEqualTo("0");
    assertThat(compare("direct", 0x10400, 100)).contains("loop turns");
  }

  @Test
  void longTextsThatDifferEarlyAreCheapToSort() {
    assertThat(limitedWorker().run("sortLongTexts", "[]")).isEqualTo("\"A101\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aListOfOnesOwnGetsTheOrderItself(boolean isDirect) {
    assertThat(limitedWorker().run("keepsItsOrder", "[" + isDirect + "]")).isEqualTo("true");
  }

  private static String compare(String way, int letter, int times) {
    return limitedWorker().run("compare", "[\"%s\",%d,%d]".formatted(way, letter, times));
  }

  private static OneWorker limitedWorker() {
    OneWorker worker = new OneWorker(TEXTS, Map.of());
    worker.limits = Limits.DEFAULT.withLoopTurns(200_000);
    return worker;
  }
}
