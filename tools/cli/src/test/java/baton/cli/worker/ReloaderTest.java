package baton.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.compile.CompiledApplication;
import baton.cli.worker.Reloader.Reload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloaderTest {
  private final CompletableFuture<Void> firstDeploy = new CompletableFuture<>();
  private int reloadCount;

  @TempDir Path sources;

  @Test
  void anEditWaitsForTheDeployThatIsUnderWay() throws IOException {
    Reloader reloader = failingAfterAnEdit();

    reloader.look();
    assertThat(reloadCount).isZero();

    firstDeploy.complete(null);
    reloader.look();
    assertThat(reloadCount).isOne();
  }

  @Test
  void aFailureIsTriedAgainOnlyAfterAWriteEvenOfTheSameText() throws IOException {
    Reloader reloader = failingAfterAnEdit();
    firstDeploy.complete(null);
    reloader.look();
    reloader.look();
    assertThat(reloadCount).isOne();

    var stamps = CompiledApplication.writeStamps(sources);
    do { // The file system's clock moves in steps.
      Files.writeString(sources.resolve("A.java"), "second");
    } while (CompiledApplication.writeStamps(sources).equals(stamps));
    reloader.look();

    assertThat(reloadCount).isEqualTo(2);
  }

  private Reloader failingAfterAnEdit() throws IOException {
    Files.writeString(sources.resolve("A.java"), "first");
    Reload first = new Reload(CompiledApplication.fingerprint(sources), firstDeploy);
    Files.writeString(sources.resolve("A.java"), "second");
    return new Reloader(
        sources,
        first,
        () -> {
          reloadCount++;
          return Optional.empty();
        });
  }
}
