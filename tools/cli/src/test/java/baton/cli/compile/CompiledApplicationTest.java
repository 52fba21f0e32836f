package baton.cli.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.steps.run.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompiledApplicationTest {
  @TempDir Path folder;

  @Test
  void anEditThatIsUndoneWhileTheCompilerReadsIsNotKept() throws IOException {
    Path sources = Files.createDirectory(folder.resolve("app"));
    Path source = Files.writeString(sources.resolve("A.java"), "lasting");
    Object written = Files.getLastModifiedTime(source);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    CompiledApplication.Compilation compilation =
        _ -> {
          if (!isFirst.getAndSet(false)) {
            return Files.readAllBytes(source);
          }
          do { // The file system's clock moves in steps.
            Files.writeString(source, "passing");
          } while (Files.getLastModifiedTime(source).equals(written));
          byte[] read = Files.readAllBytes(source);
          Files.writeString(source, "lasting");
          return read;
        };

    assertThat(CompiledApplication.in(folder, sources, compilation).jar()).hasContent("lasting");
  }

  @Test
  void aSourceThatComesAndGoesWhileTheCompilerReadsIsNotKept() throws IOException {
    Path sources = Files.createDirectory(folder.resolve("app"));
    Path source = Files.writeString(sources.resolve("A.java"), "lasting");
    Object written = Files.getLastModifiedTime(sources);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    CompiledApplication.Compilation compilation =
        _ -> {
          if (!isFirst.getAndSet(false)) {
            return Files.readAllBytes(source);
          }
          do {
            Files.delete(Files.createFile(sources.resolve("B.java")));
          } while (Files.getLastModifiedTime(sources).equals(written));
          return new byte[0];
        };

    assertThat(CompiledApplication.in(folder, sources, compilation).jar()).hasContent("lasting");
  }

  @Test
  void anOutdatedJarIsCompiledAgainFromItsInput() throws IOException {
    Path source =
        Files.writeString(
            folder.resolve("Shop.java"),
            "public class Shop { @baton.Workflow public static void open() {} }");
    byte[] outdated =
        new JarLoader(CompiledApplication.compile(source))
            .with(Map.of(CompilerVersion.RESOURCE, new byte[] {0}));

    byte[] again = CompiledApplication.compile(Files.write(folder.resolve("shop.jar"), outdated));

    assertThat(Programs.load(outdated).isOutdated()).isTrue();
    assertThat(Programs.load(again).isOutdated()).isFalse();
  }

  @Test
  void oneThatCarriesNoInputIsRefused() {
    Path jar = Path.of("../compiler/src/test/resources/baton/compiler/state/0.2.0/lambdas.jar");

    assertThatThrownBy(() -> CompiledApplication.compile(jar))
        .hasMessageContaining("Give its sources or classes instead");
  }
}
