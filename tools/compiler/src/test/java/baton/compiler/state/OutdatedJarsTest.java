package baton.compiler.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.application.CarriedInput;
import baton.compiler.application.ClassPath;
import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.StoredCode;
import baton.steps.run.Programs;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may replace a jar of an earlier compiler, and how one is compiled again. */
class OutdatedJarsTest {
  private static final String SHOP =
      """
      public class Main extends Entity {
        Main(String key) { super(key); }
        @Workflow public static int open() { new Main("a"); return 1; }
      }
      """;

  private final byte[] current = OneWorker.jarOf(SHOP);
  private final byte[] edited = OneWorker.jarOf(SHOP.replace("return 1", "return 2"));

  private static byte[] stamped(byte[] jar, int version) {
    return new JarLoader(jar).with(Map.of(CompilerVersion.RESOURCE, new byte[] {(byte) version}));
  }

  private static List<String> obstacles(byte[] present, byte[] next, boolean isEdited) {
    AcceptedLosses consent = new AcceptedLosses(Set.of(), isEdited);
    return Compatibility.review(present, next, new BitSet(), consent).obstacles();
  }

  @Test
  void anOutdatedJarCannotBeDeployed() {
    assertThat(obstacles(current, stamped(current, 0), true))
        .singleElement()
        .asString()
        .contains("Deploy its sources or classes instead");
  }

  @Test
  void theFirstDeployIsOfTheSameClassFiles() {
    assertThat(obstacles(stamped(current, 0), current, false)).isEmpty();
    assertThat(obstacles(stamped(current, 0), edited, false))
        .singleElement()
        .asString()
        .contains("the same class files", "--edited");
    assertThat(obstacles(stamped(current, 0), edited, true)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Lambdas", "Flows", "Charged", "Collections"})
  void theLambdasThatARealOldJarStoredSurviveThatDeploy(String name) throws IOException {
    Deploys deploys = opened(name.toLowerCase(Locale.ROOT) + ".jar");
    String shown = deploys.read("show", "[]");

    assertThat(deploys.deploy(new String(kept(name + ".txt"), UTF_8))).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo(shown);
  }

  @Test
  void theSameClassFilesOutweighAnotherCompilersDigests() throws IOException {
    String source = new String(kept("Lambdas.txt"), UTF_8);
    byte[] otherDigests =
        new JarLoader(OneWorker.jarOf(source.replace("a - b", "b - a"))).entry(StoredCode.RESOURCE);
    byte[] old =
        new JarLoader(OneWorker.jarOf(source)).with(Map.of(StoredCode.RESOURCE, otherDigests));
    Deploys deploys = new Deploys(stamped(old, 0));
    deploys.write("open", "[]");

    assertThat(deploys.deploy(source)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lambdas.jar", "lambdas-without-g.jar"})
  void anEditedLambdaIsRefusedWithOrWithoutDebugTables(String jar) throws IOException {
    String swapped = new String(kept("Lambdas.txt"), UTF_8).replace("a - b", "b - a");

    assertThat(opened(jar).deploy(swapped)).isNotEmpty();
  }

  private static Deploys opened(String jar) throws IOException {
    Deploys deploys = new Deploys(kept(jar));
    deploys.write("open", "[]");
    return deploys;
  }

  private static byte[] kept(String name) throws IOException {
    try (InputStream in = OutdatedJarsTest.class.getResourceAsStream("0.2.0/" + name)) {
      return in.readAllBytes();
    }
  }

  @Test
  void aJarOfALaterCompilerIsNotLoaded() {
    assertThatThrownBy(() -> Programs.load(stamped(current, 100)))
        .hasMessageContaining("a later version of Baton");
  }

  @Test
  void theCarriedInputGivesTheSameJarWithoutTheClassPath(@TempDir Path folder) throws Exception {
    Path library = Files.createDirectories(folder.resolve("library/titles"));
    Files.writeString(library.resolve("first.txt"), "Emma");
    Application dependency =
        ApplicationReader.fromSources(
            """
            package titles;
            public class Titles {
              public static final String FIRST;
              static {
                try (java.io.InputStream in = Titles.class.getResourceAsStream("first.txt")) {
                  FIRST = new String(in.readAllBytes(), java.nio.charset.StandardCharsets.UTF_8);
                } catch (java.io.IOException e) { throw new IllegalStateException(e); }
              }
            }
            """,
            "package titles; public class Unused {}");
    for (Map.Entry<String, byte[]> file : dependency.originalBytes().entrySet()) {
      Files.write(library.resolveSibling(file.getKey() + ".class"), file.getValue());
    }
    Path source =
        Files.writeString(
            folder.resolve("Shelf.java"),
            """
            public class Shelf extends baton.Entity {
              Shelf(String key) { super(key); }
              @baton.Workflow public static void open() { new Shelf(titles.Titles.FIRST); }
            }
            """);
    Application application =
        ApplicationReader.read(Path.of(source + File.pathSeparator + library.getParent()));
    byte[] jar = Compiler.compile(new Application(application.classPath(), Map.of()));

    ClassPath input = CarriedInput.in(jar).orElseThrow();

    assertThat(input.classFiles()).containsOnlyKeys("Shelf", "titles/Titles");
    assertThat(Compiler.compile(new Application(input, Map.of()))).isEqualTo(jar);
  }
}
