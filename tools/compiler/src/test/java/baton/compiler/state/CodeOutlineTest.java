package baton.compiler.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The first deploy over stored lambdas that 0.2.0 itself compiled. If the unchanged source is
 * refused, no deploy can pass, so teach {@code CodeOutline} what the compiler now adds.
 */
class CodeOutlineTest {
  private static final String SHOWN = "[-19, 10a, 10, 4]";

  private final String source = new String(resource("Lambdas.txt"), UTF_8);
  private final String swapped = source.replace("a - b", "b - a");

  CodeOutlineTest() throws IOException {}

  @Test
  void theUnchangedSourceIsAccepted() throws IOException {
    for (String jar : List.of("lambdas.jar", "lambdas-without-g.jar")) {
      Deploys deploys = opened(jar);

      assertThat(deploys.deploy(source)).isEmpty();
      assertThat(deploys.read("show", "[]")).isEqualTo(SHOWN);
    }
  }

  @Test
  void swappedLocalsAreRefused() throws IOException {
    assertThat(opened("lambdas.jar").deploy(swapped)).isNotEmpty();
  }

  @Test
  void unchangedJumpsCachesAndComparisonsAreAccepted() throws IOException {
    Deploys deploys = new Deploys(resource("flows.jar"));
    deploys.write("open", "[]");
    String shown = deploys.read("show", "[]");

    assertThat(deploys.deploy(new String(resource("Flows.txt"), UTF_8))).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo(shown).startsWith("[2, 1, 1, 0,");
  }

  @Test
  void soAreCallsThatAreNowChargedOrNotedOtherwise() throws IOException {
    Deploys deploys = new Deploys(resource("charged.jar"));
    deploys.write("open", "[]");
    String shown = deploys.read("show", "[]");

    assertThat(deploys.deploy(new String(resource("Charged.txt"), UTF_8))).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo(shown);
  }

  @Test
  void soAreAnonymousCollectionsToWhichTheCompilerNowAddsAMethod() throws IOException {
    Deploys deploys = new Deploys(resource("collections.jar"));
    deploys.write("open", "[]");
    String unchanged = new String(resource("Collections.txt"), UTF_8);

    assertThat(deploys.deploy(unchanged.replace("> 2", "> 3"))).isNotEmpty();
    assertThat(deploys.deploy(unchanged)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("{1=a} [7]");
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t += 1; } t += 2;     | t += 1; t += 2; }
          break                 | continue
          10 -> 1; case 11      | 11 -> 1; case 10
          ArithmeticException   | IllegalStateException
          (short)               | (byte)
          n, n, m               | n, m, m
          n -> Gold             | n -> Iron
          Integer.valueOf       | Long.valueOf
          8, "8"                | "8", "8"
          = 1; return;          | = 1;
          t = 5 / n; try {      | try { t = 5 / n;
          Duration.ofDays       | Period.ofDays
          """)
  void anEditThatKeepsEveryOperatorAndNameIsRefused(String before, String after)
      throws IOException {
    Deploys deploys = new Deploys(resource("flows.jar"));
    deploys.write("open", "[]");
    String edited = new String(resource("Flows.txt"), UTF_8).replace(before, after);

    assertThat(deploys.deploy(edited)).singleElement().asString().contains("is stored");
  }

  /** This is in the README's known issues. */
  @Test
  void knownIssueSwappedLocalsGoUnseenInClassesWithoutDebugTables() throws IOException {
    List<String> obstacles = opened("lambdas-without-g.jar").deploy(swapped);

    assertThatThrownBy(() -> assertThat(obstacles).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  private static Deploys opened(String jar) throws IOException {
    Deploys deploys = new Deploys(resource(jar));
    deploys.write("open", "[]");
    assertThat(deploys.read("show", "[]")).isEqualTo(SHOWN);
    return deploys;
  }

  private static byte[] resource(String name) throws IOException {
    try (InputStream in = CodeOutlineTest.class.getResourceAsStream("0.2.0/" + name)) {
      return in.readAllBytes();
    }
  }
}
