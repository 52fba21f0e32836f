package baton.compiler.check;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The programming model explains every error, and its examples get the errors that it says. */
class DocumentationTest {
  private static final Path PAGE =
      Path.of(System.getProperty("baton.home"), "docs/programming-model.md");
  private static final Pattern EXAMPLE = Pattern.compile("(?s)```java\n(.*?)```");
  private static final Pattern CODE = Pattern.compile("// (B\\d{3})");

  @Test
  void everyRuleHasASection() throws IOException {
    String page = Files.readString(PAGE);
    for (Rule rule : Rule.values()) {
      assertThat(page).contains("\n### " + rule.code() + ":");
    }
  }

  @Test
  void examplesAreRefusedExactlyAsMarked() throws IOException {
    List<MatchResult> examples = EXAMPLE.matcher(Files.readString(PAGE)).results().toList();
    assertThat(examples).hasSizeGreaterThan(10);
    for (MatchResult example : examples) {
      String members = example.group(1);
      String source =
          "import baton.*; import java.util.*; import java.time.*; class Example {\n"
              + members
              + "}";
      Diagnostics diagnostics = new Diagnostics();
      Checks.run(ApplicationReader.fromSources(source), diagnostics);

      assertThat(diagnostics.errors())
          .as(members)
          .map(error -> error.rule().code() + " in " + error.location().text().strip())
          .isEqualTo(members.lines().flatMap(DocumentationTest::marks).toList());
    }
  }

  @Test
  void everyRecipeCompiles() throws IOException {
    List<MatchResult> recipes =
        EXAMPLE.matcher(Files.readString(PAGE.resolveSibling("recipes.md"))).results().toList();
    assertThat(recipes).isNotEmpty();
    for (MatchResult recipe : recipes) {
      String source =
          "import baton.*; import java.util.*; import java.time.*; class Recipe {"
              + recipe.group(1)
              + "}";
      assertThat(Compiler.compile(ApplicationReader.fromSources(source))).isNotEmpty();
    }
  }

  private static Stream<String> marks(String line) {
    return CODE.matcher(line).results().map(code -> code.group(1) + " in " + line.strip());
  }
}
