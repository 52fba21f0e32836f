package baton.cli;

import static baton.cli.DevProcess.request;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What it costs to store the entities anew after a migration. */
@Tag("processes")
@Timeout(600)
class SweepTest {
  private static final int ENTITIES = 200;
  private static final int VERSIONS = 8;

  private static final String SOURCE =
      """
      import baton.*;
      public class Tally extends Entity {
        int count;
        Tally(String key) { super(key); }
        @Workflow public static int add(String key) { return ++Entity.find(Tally.class, key).orElseGet(() -> new Tally(key)).count; }
        %s
      }
      """;

  @TempDir Path folder;

  @Test
  void anEntityIsRewrittenOnceHoweverManyOfItsVersionsTheLogHas() throws Exception {
    int port = FreePorts.run(1);
    try (var dev =
        new DevProcess(
            port, application("first", ""), folder.resolve("data"), "--set=snapshotMillis=100")) {
      for (int version = 0; version < VERSIONS; version++) {
        String prefix = version + "-";
        var _ =
            dev.call(
                IntStream.range(0, ENTITIES)
                    .mapToObj(n -> request(prefix + n, "Tally", "add", "t" + n))
                    .toList());
        long written = gauge(dev, "position");
        Await.until(() -> gauge(dev, "snapshot_position") >= written);
      }
      long before = gauge(dev, "position");

      String migration = "@Migration(2) void scale() { count *= 10; }";
      deploy(application("second", migration), port);
      deploy(application("third", migration + " void later() {}"), port); // It awaits the sweep.

      assertThat(gauge(dev, "position") - before).isBetween(1L * ENTITIES, 2L * ENTITIES - 1);
      assertThat(dev.call(List.of(request("last", "Tally", "add", "t0"))).at("/0/result").asInt())
          .isEqualTo(10 * VERSIONS + 1);
    }
  }

  private static long gauge(DevProcess dev, String name) throws Exception {
    return dev.get("/v1/admin/status").at("/gauges/" + name).asLong();
  }

  private static void deploy(Path application, int port) {
    assertThat(Commands.run("deploy", application, "--url", "http://127.0.0.1:" + port).errors())
        .isEmpty();
  }

  private Path application(String name, String members) throws IOException {
    Path sources = Files.createDirectories(folder.resolve(name));
    Files.writeString(sources.resolve("Tally.java"), SOURCE.formatted(members));
    return sources;
  }
}
