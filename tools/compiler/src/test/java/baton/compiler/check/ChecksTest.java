package baton.compiler.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.Diagnostics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each program in resources/checks marks the lines to be refused, and no others may be. */
class ChecksTest {
  private static final Pattern MARK = Pattern.compile("// (B\\d{3})$");

  static List<Path> programs() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/checks"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("programs")
  void refusesExactlyTheMarkedLines(Path program) throws IOException {
    List<String> lines = Files.readAllLines(program);
    List<String> marked = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      Matcher mark = MARK.matcher(lines.get(index));
      if (mark.find()) {
        marked.add(program.getFileName() + ":" + (index + 1) + " " + mark.group(1));
      }
    }

    assertThat(check(ApplicationReader.read(program)).errors())
        .map(error -> error.location() + " " + error.rule().code())
        .containsExactlyElementsOf(marked);
  }

  @Test
  void anErrorHasTheLineTheCallsTheReasonAndTheFix() {
    Application application =
        ApplicationReader.fromSources(
            """
            package shop;
            public class Orders {
              @baton.Workflow
              public static long place() {
                return stamp();
              }
              static long stamp() {
                return System.nanoTime();
              }
            }
            """);

    assertThatThrownBy(check(application)::throwIfAny)
        .hasMessage(
            """
            shop/Orders.java:8: error[B005]: System.nanoTime reads the machine's clock
                8 | return System.nanoTime();
                  | ^^^^^^^^^^^^^^^^^^^^^^^^^
               in: Orders.stamp
                   reached from Orders.place (shop/Orders.java:5)
              why: Each worker and each replay would read a different time.
              fix: Use Request.time(), as in LocalDate.ofInstant(Request.time(), ZoneOffset.UTC).

            1 error\
            """);
  }

  @Test
  void classFilesAloneStillNameTheLine() {
    Application sources = ApplicationReader.read(Path.of("src/test/resources/checks/Sharing.java"));
    Application classes = new Application(sources.originalBytes().values(), Map.of());

    assertThat(check(classes).errors())
        .map(error -> error.location().toString())
        .isNotEmpty()
        .isEqualTo(check(sources).errors().stream().map(e -> e.location().toString()).toList());
  }

  private static Diagnostics check(Application application) {
    Diagnostics diagnostics = new Diagnostics();
    Checks.run(application, diagnostics);
    return diagnostics;
  }
}
