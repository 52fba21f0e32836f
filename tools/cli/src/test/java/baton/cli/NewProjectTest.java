package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Builds a new project with the real Maven, which also tests the plugin. */
@Tag("processes")
class NewProjectTest {
  private record Build(int exitCode, String output) {}

  private static final Path LOCAL_REPOSITORY =
      Path.of(
          System.getProperty(
              "localRepository", System.getProperty("user.home") + "/.m2/repository"));

  @TempDir Path folder;

  /** Maven has cached this build of Baton, which nothing else will ask for. */
  @AfterEach
  void forgetThisBuild() throws IOException {
    Path bundled = folder.resolve("my shop/.baton");
    if (Files.isDirectory(bundled)) {
      try (Stream<Path> paths = Files.walk(bundled, 4)) {
        for (Path version : paths.map(bundled::relativize).toList()) {
          if (version.getNameCount() == 4) {
            deleteFolder(LOCAL_REPOSITORY.resolve(version).toFile());
          }
        }
      }
    }
  }

  @Test
  void itBuildsAsItIsAndItsBuildRefusesAClock() throws Exception {
    Path project = folder.resolve("my shop");
    Path jar = project.resolve("target/my-shop-1.0-SNAPSHOT-baton.jar");
    assertThat(Main.commandLine().execute("new", project.toString())).isZero();

    Build first = maven(project, "test");
    assertThat(first.exitCode()).as(first.output()).isZero();
    assertThat(first.output()).contains("Tests run: 2, Failures: 0, Errors: 0");
    assertThat(jar).isRegularFile();

    Path wallet = project.resolve("src/main/java/myshop/Wallet.java");
    Files.writeString(
        wallet, Files.readString(wallet).replace("return cents;", "return System.nanoTime();"));
    Build second = maven(project, "compile");
    assertThat(second.exitCode()).isNotZero();
    assertThat(second.output())
        .contains("myshop/Wallet.java:31: error[B005]", "return System.nanoTime();");
    assertThat(jar).doesNotExist();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aKotlinProjectBuildsAsItIs() throws Exception {
    Path project = folder.resolve("my shop");
    assertThat(Main.commandLine().execute("new", "--kotlin", project.toString())).isZero();

    Build build = maven(project, "test");
    assertThat(build.exitCode()).as(build.output()).isZero();
    assertThat(build.output()).contains("Tests run: 2, Failures: 0, Errors: 0");
    assertThat(project.resolve("src/main/java")).doesNotExist();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void runsAndIndexesWorkInKotlinAsInJava() throws Exception {
    Path project = folder.resolve("my shop");
    assertThat(Main.commandLine().execute("new", "--kotlin", project.toString())).isZero();
    Path sources = Path.of("src/test/resources/kotlin");
    for (String file :
        new String[] {
          "Sale.kt", "SaleTest.kt", "Library.kt", "LibraryTest.kt", "Meter.kt", "MeterTest.kt"
        }) {
      String tree = file.endsWith("Test.kt") ? "test" : "main";
      Files.copy(sources.resolve(file), project.resolve("src/" + tree + "/kotlin/myshop/" + file));
    }

    Build build = maven(project, "test");
    assertThat(build.exitCode()).as(build.output()).isZero();
    assertThat(build.output()).contains("Tests run: 5, Failures: 0, Errors: 0");
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void theCommandCompilesAProjectWhoseOwnCodeUsesTheClient() throws Exception {
    Path project = folder.resolve("my shop");
    assertThat(Main.commandLine().execute("new", project.toString())).isZero();
    Path pom = project.resolve("pom.xml");
    Files.writeString(pom, Files.readString(pom).replaceFirst("<scope>test</scope>", ""));
    Files.writeString(
        project.resolve("src/main/java/myshop/Front.java"),
        "package myshop; class Front { baton.client.BatonClient client; }");

    String jar = folder.resolve("shop.jar").toString();
    assertThat(Main.commandLine().execute("compile", project.toString(), "-o", jar)).isZero();
  }

  @Test
  void itLeavesAUsedFolderAlone() throws IOException {
    Files.writeString(folder.resolve("pom.xml"), "mine");
    StringWriter errors = new StringWriter();

    int exitCode =
        Main.commandLine().setErr(new PrintWriter(errors)).execute("new", folder.toString());

    assertThat(exitCode).isNotZero();
    assertThat(errors.toString()).contains("is not empty").hasLineCount(1);
    assertThat(folder.resolve("pom.xml")).hasContent("mine");
  }

  private static void deleteFolder(File folder) throws IOException {
    if (folder.isDirectory()) {
      for (File file : folder.listFiles()) {
        Files.delete(file.toPath());
      }
      Files.delete(folder.toPath());
    }
  }

  private static Build maven(Path project, String phase) throws Exception {
    Process maven =
        new ProcessBuilder("mvn", "-B", "-Dmaven.repo.local=" + LOCAL_REPOSITORY, phase)
            .directory(project.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(maven.getInputStream().readAllBytes(), UTF_8);
    return new Build(maven.waitFor(), output);
  }
}
