package baton.cli.compile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
