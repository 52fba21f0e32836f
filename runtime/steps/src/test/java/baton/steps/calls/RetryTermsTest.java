package baton.steps.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.Workflow;
import baton.steps.release.CompilerRelease;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class RetryTermsTest {
  private static final long KEY = 7;

  public static final class Hall {
    @Workflow
    public static void nest(Collection<Collection<Collection<BigDecimal>>> all) {}

    @Workflow
    public static void name(Map<String, Collection<Long>> rows) {}
  }

  private static final Catalogue NEW = catalogueOf(CompilerRelease.V0_4_1);
  private static final Catalogue OLD = catalogueOf(CompilerRelease.V0_4_0);

  private static Catalogue catalogueOf(CompilerRelease release) {
    return Catalogue.of(List.of(Hall.class), List.of(), release);
  }

  private static byte[] call(Catalogue catalogue, String method, String json, Set<String> sets) {
    byte[] bytes = json.getBytes(UTF_8);
    return catalogue.encode("Hall", null, method, bytes, 0, bytes.length, UnorderedArrays.at(sets));
  }

  private static boolean isRetry(byte[] first, byte[] later) {
    return RetryTerms.admit(
        CallBytes.fingerprint(first, KEY), RetryTerms.of(first, KEY), later, KEY);
  }

  /** A number, or an array of two or three. No two numbers are equal. */
  private record Drawn(long number, boolean isSet, List<Drawn> parts) {
    static Drawn of(int depth, Random random, List<Drawn> lists) {
      List<Drawn> parts = new ArrayList<>();
      for (int i = depth == 0 ? 0 : random.nextInt(2, 4); i > 0; i--) {
        parts.add(of(depth - 1, random, lists));
      }
      Drawn drawn = new Drawn(random.nextLong(1L << 50), random.nextBoolean(), parts);
      if (depth > 0 && !drawn.isSet) {
        lists.add(drawn);
      }
      return drawn;
    }

    /** Shuffles its sets, and adds their pointers. */
    String json(String pointer, Random random, Set<String> sets) {
      if (parts.isEmpty()) {
        return number + (random.nextBoolean() ? ".0" : "");
      } else if (isSet) {
        Collections.shuffle(parts, random);
        sets.add(pointer);
      }
      StringJoiner json = new StringJoiner(",", "[", "]");
      for (int i = 0; i < parts.size(); i++) {
        json.add(parts.get(i).json(pointer + "/" + i, random, sets));
      }
      return json.toString();
    }

    byte[] call(Random random, int percentMarked) {
      Set<String> sets = new HashSet<>();
      String json = "[" + json("/0", random, sets) + "]";
      sets.removeIf(_ -> random.nextInt(100) >= percentMarked);
      return RetryTermsTest.call(NEW, "nest", json, sets);
    }
  }

  @Test
  void justTheSetsOfTheFirstCallMayHaveAnotherOrderWhateverTheRetryMarks() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<Drawn> lists = new ArrayList<>();
      Drawn value = Drawn.of(3, random, lists);
      byte[] first = value.call(random, 100);

      for (int percent : List.of(0, 50, 100)) {
        assertThat(isRetry(first, value.call(random, percent))).isTrue();
      }
      for (Drawn list : lists) {
        Collections.reverse(list.parts);
        assertThat(isRetry(first, value.call(random, 50))).isFalse();
        Collections.reverse(list.parts);
      }
    }
  }

  @Test
  void aSetInAMapIsKnownByItsKey() {
    byte[] first = call(NEW, "name", "[{\"a\":[1,2],\"b\":[1,2]}]", Set.of("/0/a"));

    assertThat(isRetry(first, call(NEW, "name", "[{\"b\":[1,2],\"a\":[2,1]}]", Set.of()))).isTrue();
    assertThat(isRetry(first, call(NEW, "name", "[{\"b\":[2,1],\"a\":[1,2]}]", Set.of())))
        .isFalse();
  }

  @Test
  void anEarlierJarHasTheSameIdentityButNoTerms() {
    byte[] old = OLD.withDigests(call(OLD, "nest", "[[[],[]]]", Set.of("/0")), "x");
    byte[] recent = NEW.withDigests(call(NEW, "nest", "[[[],[]]]", Set.of("/0")), "x");

    assertThat(CallBytes.identity(recent)).isEqualTo(old);
    assertThat(RetryTerms.of(old, KEY)).isNull();
    assertThat(RetryTerms.needsGuesses(old)).isTrue();
    assertThat(RetryTerms.needsGuesses(recent)).isFalse();
  }

  @Test
  void storedTermsNeverChange() {
    String json = "[[[[1],[2,3]],[[4],[5]],[[6]]]]";
    byte[] call = NEW.withDigests(call(NEW, "nest", json, Set.of("/0", "/0/0/1", "/0/2")), "x");

    assertThat(HexFormat.of().formatHex(RetryTerms.of(call, KEY)))
        .isEqualTo("015ec53a1731081a4a0119");
  }
}
