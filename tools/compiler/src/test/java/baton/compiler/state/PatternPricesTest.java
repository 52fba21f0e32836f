package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK tests a character against a class's members one by one, however it is asked to match. */
class PatternPricesTest {
  /** 4,096 ways to match nothing. */
  private static final String WAYS = "(b?)?".repeat(12);

  private static final Program SEARCHES =
      OneWorker.compile(
          """
          import java.util.regex.Pattern;
          public class Main {
            @Workflow public static boolean search(String way, int members) {
              StringBuilder letters = new StringBuilder("[");
              for (int i = 0; i < members; i++) letters.append((char) (0x4e00 + i));
              String regex = letters + "]";
              String text = "x".repeat(2_000);
              return switch (way) {
                case "find" -> Pattern.compile(regex).matcher(text).find();
                case "reset" -> Pattern.compile(regex).matcher("").reset(text).find();
                case "predicate" -> Pattern.compile(regex).asPredicate().test(text);
                case "matches" -> Pattern.matches(".*" + regex, text);
                case "split" -> text.split(regex).length > 1;
                default -> text.replaceAll(regex, "").isEmpty();
              };
            }
            @Workflow public static int rows(String regex, String row, int count) {
              Pattern pattern = Pattern.compile(regex);
              int matched = 0;
              for (int i = 0; i < count; i++) matched += pattern.matcher(row).matches() ? 1 : 0;
              return matched;
            }
            @Workflow public static int again(String way, String regex, String text) {
              Pattern pattern = Pattern.compile(regex);
              var kept = pattern.matcher(text);
              int matched = 0;
              for (int i = 0; i < 100; i++) {
                matched += switch (way) {
                  case "matcher" -> pattern.matcher(text).matches();
                  case "kept" -> kept.lookingAt();
                  case "find" -> pattern.matcher(text).find();
                  case "predicate" -> pattern.asMatchPredicate().test(text);
                  default -> text.matches(regex);
                } ? 1 : 0;
              }
              return matched;
            }
            @Workflow public static boolean region(String regex, String text, boolean resets) {
              Pattern pattern = Pattern.compile(regex);
              var matcher = resets ? pattern.matcher("").reset(text) : pattern.matcher(text);
              return matcher.region(0, text.length() - 1).matches();
            }
            @Workflow public static int regions(String regex, String row, int count) {
              var matcher = Pattern.compile(regex).matcher(row.repeat(count));
              int matched = 0;
              for (int i = 0; i < count; i++) {
                matched += matcher.region(i * row.length(), (i + 1) * row.length()).matches() ? 1 : 0;
              }
              return matched;
            }
            @Workflow public static int tokens(int count) {
              Pattern token = Pattern.compile("( *)?([+-]?)?([0-9]*)?([.]?[0-9]*)?([eE]?)?([a-z]*)?( *)?(,?)?");
              String text = "12 ab, ".repeat(count);
              int found = 0;
              for (int at = 0; at < text.length(); found++) {
                var matcher = token.matcher(text).region(at, text.length());
                at = matcher.lookingAt() ? matcher.end() : text.length();
              }
              return found;
            }
            @Workflow public static int ranges(int count) {
              StringBuilder letters = new StringBuilder("[");
              for (int i = 0; i < count; i++) letters.append("\\\\u%04x-\\\\u%04x".formatted(0x2000 + 8 * i, 0x2003 + 8 * i));
              return "x".repeat(2_000).replaceAll(letters + "]", "").length();
            }
          }
          """);

  @ParameterizedTest
  @ValueSource(strings = {"find", "reset", "predicate", "matches", "split", "replace"})
  void aLargeClassPaysForItsMembers(String way) {
    assertThat(run("search", "[\"" + way + "\", 60]")).isEqualTo("false");
    assertThat(run("search", "[\"" + way + "\", 600]")).contains("loop turns");
  }

  @Test
  void aRangeIsOneMember() {
    assertThat(run("ranges", "[60]")).isEqualTo("2000");
    assertThat(run("ranges", "[200]")).contains("loop turns");
  }

  @Test
  void optionalFieldsCostWhatTheyRead() {
    String regex = "([^,]*)?,?".repeat(12);

    assertThat(run("rows", "[\"%s\", \"%s\", 100]".formatted(regex, "ab,".repeat(11) + "c")))
        .isEqualTo("100");
    assertThat(run("tokens", "[100]")).isEqualTo("201");
  }

  /** At the end of the text, an optional character is passed over without a read. */
  @Test
  void unlessTheyAreTriedAgainAndAgainAtTheEndOfTheText() {
    String twice = "(a|a)".repeat(7);

    assertThat(run("rows", "[\"%sc\", \"aaaaaaa\", 1]".formatted(twice))).isEqualTo("0");
    assertThat(run("rows", "[\"%sc\", \"aaaaaaa\", 1]".formatted(twice + "(b*)?".repeat(12))))
        .contains("loop turns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"matcher", "kept", "predicate", "string"})
  void aMatchThatFailsAtTheEndPaysForTheWaysThere(String way) {
    assertThat(again(way, "(b?)?".repeat(6) + "c", "")).isEqualTo("0");
    assertThat(again(way, WAYS + "c", "")).contains("loop turns");
    assertThat(again(way, "a" + WAYS + "c", "a")).contains("loop turns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a(?:%sc)+", "(?:a%s){2}", "a(?=%sc)", "a%s^", "x|a%sc"})
  void whateverItIsThatFails(String shape) {
    assertThat(again("matcher", shape.formatted(WAYS), "a")).contains("loop turns");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEndOfARegionCostsAsMuch(boolean resets) {
    String arguments = "[\"%sc\", \"aaaaaaa.\", " + resets + "]";
    String twice = "(a|a)".repeat(7);

    assertThat(run("region", arguments.formatted(twice))).isEqualTo("false");
    assertThat(run("region", arguments.formatted(twice + "(b*)?".repeat(12))))
        .contains("loop turns");
  }

  @Test
  void rowsOfOptionalFieldsDoNotPayForWaysThatTheyNeverTry() {
    String fields = "([^,]*)?,?".repeat(12);
    String row = "ab,".repeat(11) + "c;";

    assertThat(again("matcher", fields + ";", row)).isEqualTo("100");
    assertThat(run("regions", "[\"%s;\", \"%s\", 100]".formatted(fields, row))).isEqualTo("100");
    assertThat(again("matcher", "id=" + fields + ";", "other")).isEqualTo("0");
    assertThat(again("find", "id=" + fields + ";", "other")).isEqualTo("0");
    assertThat(again("matcher", "^\\\\w+=" + fields + "$", "other")).isEqualTo("0");
  }

  /** In docs/known-issues.md. These try as many ways as the matches that pay for them. */
  @Test
  void knownIssueASearchOrALateSuccessDoesNotPayForTheWaysAtTheEnd() {
    String search = again("find", "a++" + WAYS + "c", "aa");
    String success = again("matcher", "a" + WAYS + "c|a", "a");

    assertThatThrownBy(() -> assertThat(search + success).contains("loop turns"))
        .isInstanceOf(AssertionError.class);
  }

  private static String again(String way, String regex, String text) {
    return run("again", "[\"%s\", \"%s\", \"%s\"]".formatted(way, regex, text));
  }

  private static String run(String workflow, String arguments) {
    OneWorker worker = new OneWorker(SEARCHES, Map.of());
    worker.limits = Limits.DEFAULT.withLoopTurns(20_000);
    return worker.run(workflow, arguments);
  }
}
