package baton.compiler.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.application.ClassPath;
import baton.compiler.diagnostics.CompileFailed;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Code that was built against one release of a library is compiled with the next. */
class AccessRulesTest {
  private static final String LIBRARY =
      """
      package lib;
      public class Rounding {
        public int step = 5;
        public Rounding() {}
        public static int down(int cents) { return cents; }
      }
      """;

  private static final String TILL =
      """
      public class Till {
        @baton.Workflow public static int pay(int cents) {
          return lib.Rounding.down(cents) + new lib.Rounding().step;
        }
      }
      """;

  @ParameterizedTest
  @CsvSource({
    "public static int, static int, Rounding.down is not accessible from Till",
    "public static int, private static int, Rounding.down is not accessible from Till",
    "public static int, protected static int, Rounding.down is not accessible from Till",
    "public static int, public int, Rounding.down is not static",
    "public int step, int step, Rounding.step is not accessible from Till",
    "public Rounding, Rounding, is not accessible from Till",
    "public class, class, is not accessible from Till"
  })
  void whatTheJvmWouldNotLinkIsAnError(String before, String after, String error) {
    Map<String, byte[]> classes =
        new TreeMap<>(ApplicationReader.fromSources(LIBRARY, TILL).originalBytes());
    classes.putAll(ApplicationReader.fromSources(LIBRARY.replace(before, after)).originalBytes());

    assertThatThrownBy(
            () -> Compiler.compile(new Application(ClassPath.of(classes.values()), Map.of())))
        .isInstanceOf(CompileFailed.class)
        .hasMessageContaining(error);
  }
}
