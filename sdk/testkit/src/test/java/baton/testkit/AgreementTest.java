package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The judges notice each difference that Java specifies, and none that it leaves open. */
class AgreementTest {
  private static final PlainApplication SAMPLES =
      new PlainApplication(
          ApplicationReader.fromSources(
              """
              import baton.*;
              import java.math.BigDecimal;
              import java.util.*;

              public class Sample extends Entity {
                enum Letter { a, b }

                Object held;

                Sample(String key) { super(key); }

                static Object filled(String kind, List<String> keys) {
                  Map<String, Integer> map = kind.contains("inked") ? new LinkedHashMap<>() : new HashMap<>();
                  keys.forEach(key -> map.put(key, 1));
                  return switch (kind) {
                    case "read-only linked" -> Collections.unmodifiableMap(map);
                    case "sorted" -> new TreeMap<>(map);
                    case "enum" -> new EnumMap<>(Map.of(Letter.a, 1, Letter.b, 1));
                    case "set" -> new HashSet<>(keys);
                    case "linked set" -> new LinkedHashSet<>(keys);
                    default -> map;
                  };
                }

                @Workflow public static List<Object> maps(String kind) {
                  return List.of(filled(kind, List.of("a", "b")));
                }

                @Workflow public static void hold(String kind, List<String> keys) {
                  new Sample("s").held = filled(kind, keys);
                }

                @Workflow public static Object number(String kind) {
                  return kind.equals("decimal") ? new BigDecimal("1.50") : (Object) 1.5;
                }

                @Workflow public static Object fail(String how) {
                  String nothing = null;
                  return switch (how) {
                    case "throw" -> throw new IndexOutOfBoundsException("no such seat");
                    case "require" -> Objects.requireNonNull(nothing, "seat");
                    case "list" -> new ArrayList<>().get(1);
                    case "array" -> (new int[0])[1];
                    case "cast" -> (Integer) (Object) how;
                    default -> nothing.length();
                  };
                }
              }
              """));

  private static Reply run(String workflow, String argument) {
    return SAMPLES.newTestkit().run(Call.of("Sample", workflow, argument));
  }

  @ParameterizedTest
  @CsvSource({
    "linked, true",
    "read-only linked, true",
    "sorted, true",
    "enum, true",
    "hash, false"
  })
  void theOrderOfAResultsKeys(String kind, boolean counts) {
    Reply plain = run("maps", kind);
    Reply reversed = new Reply(true, "[{\"b\": 1, \"a\": 1}]");

    assertThat(plain.agreesWith(new Reply(true, "[{\"a\": 1, \"b\": 1}]"))).isTrue();
    assertThat(plain.agreesWith(reversed)).isEqualTo(!counts);
    assertThat(plain.agreesInValueWith(reversed)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"decimal, true", "double, false"})
  void theScaleOfANumber(String kind, boolean counts) {
    Reply plain = run("number", kind);

    assertThat(plain.agreesWith(new Reply(true, "150e-2"))).isTrue();
    assertThat(plain.agreesWith(new Reply(true, "1.500"))).isEqualTo(!counts);
  }

  @ParameterizedTest
  @CsvSource({
    "throw, true",
    "require, true",
    "list, false",
    "array, false",
    "cast, false",
    "null, false"
  })
  void theMessageOfAnExceptionThatTheJvmAlsoThrows(String how, boolean counts) {
    Reply plain = run("fail", how);

    assertThat(plain.agreesWith(Reply.aborted(plain.errorType(), plain.errorMessage()))).isTrue();
    assertThat(plain.agreesWith(Reply.aborted(plain.errorType(), "other"))).isEqualTo(!counts);
  }

  /** The two keys have one hash code, so even a hash table keeps them in the order given. */
  @ParameterizedTest
  @CsvSource({"linked, true", "linked set, true", "hash, false", "set, false"})
  void theOrderOfAStoredCollection(String kind, boolean counts) {
    assertThat(stateWith(kind, "Aa", "BB").equals(stateWith(kind, "BB", "Aa"))).isEqualTo(!counts);
  }

  private static Map<String, String> stateWith(String kind, String... keys) {
    Testkit testkit = SAMPLES.newTestkit();
    testkit.run(Call.of("Sample", "hold", kind, List.of(keys))).result();
    return testkit.state();
  }
}
