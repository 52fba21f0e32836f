package baton.abi.charges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import baton.abi.meter.Meter;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.junit.jupiter.api.Test;

class RegexBacktrackingTest {
  private static final int GROUPS = 16;
  private static final List<String> NOISE =
      List.of(
          "[", "[", "]", "]", "^", "-", "&", "&&", "#", "#", " ", "\n", "\r", "\0", "\\", "\\c",
          "\\Q", "\\E", "(", ")", "(?x)", "(?-x)", "(?x:", "(?d)", "(?<n>", "(?<=", "?", "{1}", "{",
          "}", "\\p{L}", "\\pL", "\\x{41}", "\\b{g}", "\\k<n>", "\\1", "a", "!", "|", ">");

  /** The JDK's count of groups shows whether it took them for groups, or for text. */
  @Test
  void noTextAroundThemHidesGroupsThatMatchNothing() {
    Random random = new Random(1);
    int checked = 0;
    for (int round = 0; round < Integer.getInteger("baton.rounds", 4_000) * 10; round++) {
      String regex = noise(random) + "(|)".repeat(GROUPS) + noise(random);
      int flags = random.nextBoolean() ? Pattern.COMMENTS : 0;
      if (groupCount(regex, flags) >= GROUPS) {
        checked++;
        assertThat(catchThrowable(() -> RegexBacktracking.requireFew(regex, flags, new Meter())))
            .as("%s under the flags %d", regex, flags)
            .isNotNull();
      }
    }
    assertThat(checked).isGreaterThan(1_000);
  }

  private static int groupCount(String regex, int flags) {
    try {
      return Pattern.compile(regex, flags).matcher("").groupCount();
    } catch (PatternSyntaxException malformed) {
      return 0;
    }
  }

  private static String noise(Random random) {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(7), 0, NOISE.size()).forEach(i -> text.append(NOISE.get(i)));
    return text.toString();
  }
}
